// Draws links with Cytoscape, and says what is picked in the drawing.
import cytoscape from "../../cytoscape/cytoscape.esm.min.mjs";
import { go, lookAt } from "../address.js";
import { el, fill } from "../dom.js";
import { button, entity, name } from "../parts.js";
import { time, touching } from "../text.js";
import { chainElements } from "./layouts.js";
import { looks } from "./looks.js";
import { muteLink, orderLink } from "./links.js";

const PADDING = 16;
const MOST_ZOOM_TO_FIT = 1.1;
const ZOOM_STEP = 1.4;
const MANY = 300;

/** Browsers refuse a canvas that is much larger. */
const MOST_PICTURE_PIXELS = 8000;

/** Adds `point` to the frame, which lights up a link by its index. `moreActions` is given an entity. */
export function drawChain(steps, signal, moreActions) {
  const { rows, ...elements } = chainElements(steps);
  const frame = drawingFrame(elements, signal, (node) => go(lookAt(node.data("name"))));
  const { cy, element, picked } = frame;
  element.classList.add("chain");
  element.style.setProperty("--rows", rows);
  cy.on("select", ({ target }) =>
    fill(
      picked,
      target.isNode()
        ? describeEntity(target.data("name"), steps[0].from, moreActions)
        : describeLink(target.data("link")),
    ),
  );
  cy.nodes()[0].select();
  const point = (index) => {
    cy.elements().removeClass("pointed");
    if (index !== null)
      cy.$id(`e${index}`).addClass("pointed").connectedNodes().addClass("pointed");
  };
  return { ...frame, point };
}

/**
 * A canvas with its keys and its toolbar. `activate` gets the node on a double click or Enter.
 * The caller fills `picked`, and `picture` gives the whole drawing as a PNG.
 */
export function drawingFrame(elements, signal, activate) {
  const canvas = el("div.canvas", {
    tabindex: 0,
    role: "application",
    "aria-label": "Drawing. The arrow keys pick an entity or an edge.",
  });
  const picked = el("div.picked", { "aria-live": "polite" });
  const cy = cytoscape({
    elements,
    styleEnabled: true,
    headless: true,
    minZoom: 0.05,
    maxZoom: 4,
    boxSelectionEnabled: false,
    layout: { name: "preset", fit: false },
  });
  // A canvas cannot be queried, so this is how a test finds where to click.
  canvas.cytoscape = cy;
  cy.on("mouseover mouseout", "node, edge", ({ target, type }) =>
    target.toggleClass("pointed", type === "mouseover"),
  );
  canvas.addEventListener("mouseleave", () => cy.$(".pointed").removeClass("pointed"));
  // While a large drawing is moved, a picture of it moves. The option cannot be set any other way.
  cy.on("tapstart scrollzoom", () => (cy.renderer().textureOnViewport = cy.nodes().length > MANY));
  cy.on("dbltap", "node", ({ target }) => activate(target));
  canvas.addEventListener("keydown", (event) => steer(cy, event, activate));
  const mounted = new Promise((resolve) => mountOnceShown(cy, canvas, signal, resolve));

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
  const picture = () => {
    const { w, h } = cy.elements().boundingBox();
    const scale = Math.min(2, MOST_PICTURE_PIXELS / Math.max(w, h));
    const bg = getComputedStyle(element).getPropertyValue("--surface");
    return cy.png({ output: "blob-promise", full: true, scale, bg });
  };
  return { cy, element, picked, picture, mounted };
}

/** To fit, it needs to know its room, and the size of its labels in their own font. */
function mountOnceShown(cy, canvas, signal, done) {
  const observer = new ResizeObserver(async () => {
    await document.fonts.load('11px "JetBrains Mono"');
    if (signal.aborted) return;
    if (!cy.container()) {
      cy.mount(canvas);
      cy.style(looks());
    }
    cy.resize();
    fit(cy);
    done();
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
  cy.zoom(zoomToFit(cy, cy.elements().boundingBox())).center();
}

export function zoomToFit(cy, { w, h }) {
  return Math.min(
    MOST_ZOOM_TO_FIT,
    (cy.width() - 2 * PADDING) / w,
    (cy.height() - 2 * PADDING) / h,
  );
}

function zoom(cy, factor) {
  const middle = { x: cy.width() / 2, y: cy.height() / 2 };
  cy.zoom({
    level: cy.zoom() * factor,
    renderedPosition: cy.$("node:selected").renderedPosition() ?? middle,
  });
}

/** Left and right go through the entities; up and down through the edges of the last one picked. */
function steer(cy, event, activate) {
  const selected = cy.$(":selected");
  const node =
    selected.nodes()[0] ?? cy.scratch("last")?.filter((it) => it.inside())[0] ?? cy.nodes()[0];
  if (!node) return;
  const pick = (among, current, step) => {
    const index = among.toArray().indexOf(current);
    const next =
      among[(index < 0 && step < 0 ? -1 : index + step + among.length) % among.length] ??
      among.last();
    selected.unselect();
    cy.scratch("last", node);
    next.select();
    const [{ x, y }, { x1, x2, y1, y2 }] = [
      next.isNode() ? next.position() : node.position(),
      cy.extent(),
    ];
    if (x < x1 || x > x2 || y < y1 || y > y2) cy.center(next);
  };
  const action = {
    ArrowRight: () => pick(cy.nodes(), node, 1),
    ArrowLeft: () => pick(cy.nodes(), node, -1),
    ArrowDown: () => pick(node.connectedEdges(), selected[0], 1),
    ArrowUp: () => pick(node.connectedEdges(), selected[0], -1),
    Enter: () => activate(node),
    "+": () => zoom(cy, ZOOM_STEP),
    "-": () => zoom(cy, 1 / ZOOM_STEP),
    0: () => fit(cy),
  }[event.key];
  if (action && !event.ctrlKey && !event.metaKey && !event.altKey) {
    event.preventDefault();
    action();
  }
}

function describeEntity(text, subject, moreActions) {
  return [
    entity(text),
    el(
      "span.actions",
      {},
      moreActions(text),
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
    name(link.kind),
    name(link.sensor),
    link.tags.map((tag) => el("span.tag", {}, name(tag))),
  );
}
