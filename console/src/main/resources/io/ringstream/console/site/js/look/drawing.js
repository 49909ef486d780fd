// Draws links with Cytoscape, and says what is picked in the drawing.
import cytoscape from "../../cytoscape/cytoscape.esm.min.mjs";
import { go, lookAt } from "../address.js";
import { el, fill } from "../dom.js";
import { button, entity, name } from "../parts.js";
import { time, touching } from "../text.js";
import { chainElements, treeElements } from "./layouts.js";
import { looks } from "./looks.js";
import { muteLink, orderLink } from "./links.js";

const PADDING = 16;
const MOST_ZOOM_TO_FIT = 1.1;
const ZOOM_STEP = 1.4;

/** Returns the `element`, and `point`, which lights up a link by its index. */
export function drawChain(steps, signal) {
  const { rows, ...elements } = chainElements(steps);
  const drawing = draw(elements, signal);
  drawing.element.classList.add("chain");
  drawing.element.style.setProperty("--rows", rows);
  return drawing;
}

export function drawTree(places, signal) {
  return draw(treeElements(places), signal);
}

function draw(elements, signal) {
  const canvas = el("div.canvas", {
    tabindex: 0,
    role: "application",
    "aria-label": "Drawing. The arrow keys pick an entity.",
  });
  const picked = el("div.picked", { "aria-live": "polite" });
  const cy = cytoscape({
    elements,
    styleEnabled: true,
    headless: true,
    minZoom: 0.15,
    maxZoom: 4,
    boxSelectionEnabled: false,
    layout: { name: "preset", fit: false },
  });
  const subject = cy.nodes()[0];

  cy.on("select", ({ target }) =>
    fill(
      picked,
      target.isNode()
        ? describeEntity(target.data("name"), subject.data("name"))
        : describeLink(target.data("link")),
    ),
  );
  cy.on("mouseover mouseout", "node, edge", ({ target, type }) =>
    target.toggleClass("pointed", type === "mouseover"),
  );
  cy.on("dbltap", "node", ({ target }) => go(lookAt(target.data("name"))));
  canvas.addEventListener("keydown", (event) => steer(cy, event));
  subject.select();
  mountOnceShown(cy, canvas, signal);

  const control = (label, title, action) =>
    button(label, action, { title, "aria-label": title, class: "quiet" });
  const zoomControls = el(
    "span.actions",
    {},
    control("+", "Zoom in", () => zoom(cy, ZOOM_STEP)),
    control("−", "Zoom out", () => zoom(cy, 1 / ZOOM_STEP)),
    control("Fit", "Show all", () => fit(cy)),
  );
  const element = el("div.drawing", {}, canvas, el("div.toolbar", {}, picked, zoomControls));
  const point = (index) => {
    cy.elements().removeClass("pointed");
    if (index !== null)
      cy.$id(`e${index}`).addClass("pointed").connectedNodes().addClass("pointed");
  };
  return { element, point };
}

/** To fit, it needs to know its room, and the size of its labels in their own font. */
function mountOnceShown(cy, canvas, signal) {
  const observer = new ResizeObserver(async () => {
    await document.fonts.load('11px "JetBrains Mono"');
    if (signal.aborted) return;
    if (!cy.container()) {
      cy.mount(canvas);
      cy.style(looks());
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
  cy.zoom({
    level: cy.zoom() * factor,
    renderedPosition: cy.$("node:selected").renderedPosition() ?? middle,
  });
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
    "+": () => zoom(cy, ZOOM_STEP),
    "-": () => zoom(cy, 1 / ZOOM_STEP),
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
    el(
      "span.actions",
      {},
      text !== subject && el("a.button.quiet", { href: lookAt(subject, text) }, "Path to here"),
      orderLink("Tag its links", { kind: "tagging", where: touching(text) }),
      muteLink(text),
    ),
  ];
}

function describeLink(link) {
  return el(
    "span.link",
    {},
    entity(link.src),
    "→",
    entity(link.dst),
    el("time", {}, `${time(link.time)} UTC`),
    name(link.sensor),
    link.tags.map((tag) => el("span.tag", {}, name(tag))),
  );
}
