// The canvas that grows. It draws an arrangement, and reports what is picked, opened or dragged.
// Names go in only as data and labels, never as ids or selectors.
import { drawingFrame, fit, zoomToFit } from "../look/drawing.js";
import { number } from "../text.js";

/** Below this, names cannot be read, so the view moves instead of showing all. */
const LEAST_USEFUL_ZOOM = 0.6;
const MARGIN = 16;
const MOST_EMPHASISED = 40;

/** `on` has `pick(place)`, `pickEdge(edge)`, `activate(place)` and `drag(name, position)`. */
export function growingCanvas(on, signal) {
  // What each element stands for, by its id. Cytoscape would restyle an element if its data changed.
  let drawn = new Map();
  const about = (element) => drawn.get(element.id()).about;
  const frame = drawingFrame([], signal, (node) => on.activate(about(node)));
  const { cy } = frame;
  const ids = new Map();
  const idOf = (key) => ids.get(key) ?? ids.set(key, `i${ids.size}`).get(key);
  const nodeId = (place) => idOf(place.fold ? `fold ${place.fold}` : `name ${place.name}`);
  let isRedrawing = false;

  cy.on("select", ({ target }) => {
    if (isRedrawing) return;
    if (target.isNode()) on.pick(about(target));
    else if (about(target).to.fold) on.pick(about(target).to);
    else on.pickEdge(about(target));
  });
  cy.on("select", "node", ({ target }) => emphasiseEdges(cy, target));
  cy.on("dragfreeon", "node", ({ target }) => on.drag(target.data("name"), target.position()));

  const node = (place) => ({
    group: "nodes",
    data: { id: nodeId(place), name: place.name ?? "", label: place.label },
    about: place,
    position: { x: place.x, y: place.y },
    classes: [
      "branch",
      place.fold && "fold",
      place.isOpen && "open",
      place.isPinned && "pinned",
    ].filter(Boolean),
  });
  const link = ([key, edge]) => ({
    group: "edges",
    data: {
      id: idOf(`edge ${key} from ${edge.from.name}`),
      source: nodeId(edge.from),
      target: nodeId(edge.to),
      label: edge.links > 1 ? `×${number(edge.links)}` : "",
    },
    about: edge,
    classes: [edge.kind, "counted"],
  });
  /** It touches only what differs, since restyling 2,000 entities takes half a second. */
  const redraw = (elements) => {
    const before = drawn;
    drawn = new Map(elements.map((wanted) => [wanted.data.id, wanted]));
    cy.remove(cy.elements().filter((element) => !drawn.has(element.id())));
    const added = [];
    for (const { group, data, position, classes } of elements) {
      const [was, element] = [before.get(data.id), cy.getElementById(data.id)];
      if (!was) {
        added.push({ group, data: { ...data }, position, classes, grabbable: data.name !== "" });
        continue;
      }
      if (was.data.label !== data.label) element.data("label", data.label);
      if (String(was.classes) !== String(classes)) element.classes(classes);
      const at = element.position();
      if (position && (at.x !== position.x || at.y !== position.y)) element.position(position);
    }
    cy.add(added);
  };
  const find = (name) => cy.getElementById(nodeId({ name }));

  /** The entity `focus` stays where it is on the screen, unless its neighbours would not show. */
  const show = ({ places, edges }, focus) => {
    const before = cy.container() &&
      find(focus).nonempty() && { ...find(focus).renderedPosition() };
    cy.batch(() => redraw([...places.map(node), ...[...edges].map(link)]));
    if (!cy.container()) return;
    if (before && find(focus).nonempty()) {
      const after = find(focus).renderedPosition();
      cy.panBy({ x: before.x - after.x, y: before.y - after.y });
    }
    reveal(cy, find(focus));
  };
  const select = (name) => {
    isRedrawing = true;
    cy.$(":selected").unselect();
    find(name).select();
    isRedrawing = false;
  };
  return { ...frame, show, select, positionOf: (name) => find(name).position() };
}

/** Faint edges can be followed once one of their ends is picked, unless that end is a hub. */
function emphasiseEdges(cy, node) {
  const edges = node.connectedEdges(".faint");
  cy.edges(".emphasised").removeClass("emphasised");
  if (edges.length <= MOST_EMPHASISED) edges.addClass("emphasised");
}

function reveal(cy, focus) {
  const isInView = (elements) => {
    const [box, view] = [elements.boundingBox(), cy.extent()];
    return box.x1 >= view.x1 && box.x2 <= view.x2 && box.y1 >= view.y1 && box.y2 <= view.y2;
  };
  const near = focus.union(focus.outgoers(".branch, .spoke").targets());
  if (zoomToFit(cy, cy.nodes()) >= LEAST_USEFUL_ZOOM) {
    if (!isInView(cy.nodes()) || cy.zoom() < LEAST_USEFUL_ZOOM) fit(cy);
  } else if (focus.nonempty() && zoomToFit(cy, near) < cy.zoom()) {
    cy.zoom(zoomToFit(cy, near)).center(near);
  } else if (focus.nonempty() && !isInView(near)) {
    const box = near.renderedBoundingBox();
    const shift = (low, high, room) =>
      Math.max(0, MARGIN - low) + Math.min(0, room - MARGIN - high);
    cy.panBy({ x: shift(box.x1, box.x2, cy.width()), y: shift(box.y1, box.y2, cy.height()) });
  }
}
