// Draws links with Cytoscape. Names reach it only as labels on a canvas, never as ids or selectors.
import cytoscape from "../../cytoscape/cytoscape.esm.min.mjs";
import { go, lookAt } from "../address.js";
import { el, fill } from "../dom.js";
import { button, entity, name } from "../parts.js";
import { disarm, time, touching } from "../text.js";
import { looks } from "./looks.js";
import { muteLink, orderLink } from "./links.js";

const PADDING = 36;
const MOST_ZOOM_TO_FIT = 1.1;
const STEP = { x: 250, y: 125, perRow: 5 };
const LABEL_CHARS = 34;

/** In larger drawings only the junctions are named, until one zooms in. */
const FULLY_NAMED_LINKS = 25;
const ZOOM_THAT_NAMES_ALL = 1.6;

/** A chain winds from left to right and back, like a road up a hill. */
export function drawChain(steps, goal, signal) {
  const names = [steps[0].from, ...steps.map((step) => step.to)];
  const positions = (node) => {
    const index = node.data("index");
    const [row, column] = [Math.floor(index / STEP.perRow), index % STEP.perRow];
    return { x: STEP.x * (row % 2 ? STEP.perRow - 1 - column : column), y: STEP.y * row };
  };
  const elements = toElements(names, steps, [names[0], goal], true);
  const drawing = draw(elements, steps, { name: "preset", positions }, signal);
  drawing.element.classList.add("chain");
  drawing.element.style.setProperty("--rows", Math.ceil(names.length / STEP.perRow));
  return drawing;
}

export function drawTree(links, hidden, subject, signal) {
  const names = [...new Set([subject, ...links.flatMap((link) => [link.src, link.dst])])];
  const small = links.length <= FULLY_NAMED_LINKS;
  const layout = {
    name: "cose",
    animate: false,
    randomize: true,
    nodeDimensionsIncludeLabels: true,
    idealEdgeLength: () => (small ? 90 : 30),
    nodeRepulsion: () => (small ? 90_000 : 9000),
  };
  const elements = toElements(names, links, [subject], false);
  for (const { data } of elements.nodes.filter(({ data }) => hidden.get(data.name) > 0)) {
    data.label += ` +${hidden.get(data.name)}`;
    data.degree += hidden.get(data.name);
  }
  return draw(elements, links, layout, signal);
}

function toElements(names, links, asked, isChain) {
  const ids = new Map(names.map((text, index) => [text, `n${index}`]));
  const degree = (text) => links.filter((link) => link.src === text || link.dst === text).length;
  const node = (text, index) => ({
    data: { id: ids.get(text), index, name: text, label: shorten(text), degree: degree(text) },
    classes: [
      asked.includes(text) && "asked",
      (isChain || links.length <= FULLY_NAMED_LINKS || degree(text) > 2) && "named",
    ].filter(Boolean),
  });
  const edge = (link, index) => ({
    data: { id: `e${index}`, index, source: ids.get(link.src), target: ids.get(link.dst), label: caption(link) },
    classes: [isChain && "named", link.tags.length > 0 && "tagged"].filter(Boolean),
  });
  return { nodes: names.map(node), edges: links.map(edge) };
}

function caption(link) {
  const tags = link.tags.length > 0 && `#${link.tags.join(" #")}`;
  return [time(link.time), link.sensor, tags].filter(Boolean).map((line) => shorten(line, 24)).join("\n");
}

function shorten(text, most = LABEL_CHARS) {
  const chars = [...disarm(text)];
  return chars.length > most ? `${chars.slice(0, most - 1).join("")}…` : chars.join("");
}

function draw(elements, links, layout, signal) {
  const canvas = el("div.canvas", { tabindex: 0, role: "application", "aria-label": "Drawing. The arrow keys pick an entity." });
  const picked = el("div.picked", { "aria-live": "polite" });
  const cy = cytoscape({ elements, styleEnabled: true, headless: true, minZoom: 0.15, maxZoom: 4, boxSelectionEnabled: false, layout: { name: "null" } });
  const subject = cy.nodes()[0];

  cy.on("select", ({ target }) =>
    fill(picked, target.isNode() ? describeEntity(target.data("name"), subject.data("name")) : describeLink(links[target.data("index")])),
  );
  cy.on("mouseover mouseout", "node, edge", ({ target, type }) => target.toggleClass("pointed", type === "mouseover"));
  cy.on("dbltap", "node", ({ target }) => go(lookAt(target.data("name"))));
  cy.on("zoom", () => cy.nodes().toggleClass("near", cy.zoom() >= ZOOM_THAT_NAMES_ALL));
  canvas.addEventListener("keydown", (event) => steer(cy, event));
  subject.select();
  mountOnceShown(cy, canvas, layout, signal);

  const control = (label, title, action) => button(label, action, { title, "aria-label": title });
  const element = el("div.drawing", {},
    canvas,
    el("div.zoom", {},
      control("+", "Zoom in", () => zoom(cy, 1.4)),
      control("−", "Zoom out", () => zoom(cy, 1 / 1.4)),
      control("Fit", "Show all", () => fit(cy)),
    ),
    picked,
  );
  const point = (index) => {
    cy.elements().removeClass("pointed");
    if (index !== null) cy.$id(`e${index}`).addClass("pointed").connectedNodes().addClass("pointed");
  };
  return { element, point };
}

/** A layout needs to know its room, and the size of its labels in their own font. */
function mountOnceShown(cy, canvas, layout, signal) {
  const observer = new ResizeObserver(async () => {
    await document.fonts.load('11px "JetBrains Mono"');
    if (signal.aborted) return;
    if (!cy.container()) {
      cy.mount(canvas);
      cy.style(looks());
      cy.layout(layout).run();
    }
    cy.resize();
    fit(cy);
  });
  observer.observe(canvas);
  addEventListener("themechange", () => cy.style(looks()), { signal });
  const end = () => {
    observer.disconnect();
    cy.destroy();
  };
  if (signal.aborted) end();
  else signal.addEventListener("abort", end);
}

function fit(cy) {
  cy.fit(PADDING);
  cy.zoom(Math.min(cy.zoom(), MOST_ZOOM_TO_FIT)).center();
}

function zoom(cy, factor) {
  const middle = { x: cy.width() / 2, y: cy.height() / 2 };
  cy.zoom({ level: cy.zoom() * factor, renderedPosition: cy.$("node:selected").renderedPosition() ?? middle });
}

function steer(cy, event) {
  const nodes = cy.nodes();
  const index = cy.$("node:selected").data("index") ?? 0;
  const pick = (step) => {
    cy.$(":selected").unselect();
    const node = nodes[(index + step + nodes.length) % nodes.length].select();
    const [{ x, y }, { x1, x2, y1, y2 }] = [node.position(), cy.extent()];
    if (x < x1 || x > x2 || y < y1 || y > y2) cy.center(node);
  };
  const action = {
    ArrowRight: () => pick(1),
    ArrowLeft: () => pick(-1),
    Enter: () => go(lookAt(nodes[index].data("name"))),
    "+": () => zoom(cy, 1.4),
    "-": () => zoom(cy, 1 / 1.4),
    0: () => fit(cy),
  }[event.key];
  if (action && !event.ctrlKey && !event.metaKey && !event.altKey) {
    event.preventDefault();
    action();
  }
}

function describeEntity(text, subject) {
  return [
    entity(text),
    el("span.actions", {},
      text !== subject && el("a.button.quiet", { href: lookAt(subject, text) }, "Path to here"),
      orderLink("Tag its links", { kind: "tagging", where: touching(text) }),
      muteLink(text),
    ),
  ];
}

function describeLink(link) {
  return el("span.link", {},
    entity(link.src), "→", entity(link.dst), el("time", {}, `${time(link.time)} UTC`), name(link.sensor),
    link.tags.map((tag) => el("span.tag", {}, name(tag))),
  );
}
