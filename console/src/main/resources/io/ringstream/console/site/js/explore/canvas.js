// The canvas that grows. It draws an arrangement, and reports what is picked, opened or dragged.
// Names go in only as data and labels, never as ids or selectors.
import { drawingFrame, fit, zoomToFit } from "../look/drawing.js";
import { number } from "../text.js";

/** Below this, names cannot be read, so the view moves instead of showing all. */
const LEAST_USEFUL_ZOOM = 0.6;
const MARGIN = 16;

/** `on` has `pick(place)`, `pickEdge(edge)`, `activate(place)` and `drag(name, position)`. */
export function growingCanvas(on, signal) {
  const frame = drawingFrame([], signal, (node) => on.activate(node.data("place")));
  const { cy } = frame;
  const ids = new Map();
  const idOf = (key) => ids.get(key) ?? ids.set(key, `i${ids.size}`).get(key);
  const nodeId = (place) => idOf(place.fold ? `fold ${place.fold}` : `name ${place.name}`);
  let isRedrawing = false;

  cy.on("select", ({ target }) => {
    if (isRedrawing) return;
    if (target.isNode()) on.pick(target.data("place"));
    else if (target.data("edge").to.fold) on.pick(target.data("edge").to);
    else on.pickEdge(target.data("edge"));
  });
  cy.on("dragfreeon", "node", ({ target }) => on.drag(target.data("name"), target.position()));

  const node = (place) => ({
    group: "nodes",
    data: { id: nodeId(place), name: place.name ?? "", label: place.label, place },
    position: { x: place.x, y: place.y },
    grabbable: !place.fold,
    classes: ["branch", place.fold && "fold", place.isOpen && "open", place.isPinned && "pinned"],
  });
  const link = ([key, edge]) => ({
    group: "edges",
    data: {
      id: idOf(`edge ${key} from ${edge.from.name}`),
      source: nodeId(edge.from),
      target: nodeId(edge.to),
      label: edge.links > 1 ? `×${number(edge.links)}` : "",
      edge,
    },
    classes: [edge.kind, "counted"],
  });
  const redraw = (elements) => {
    const kept = new Set(elements.map(({ data }) => data.id));
    cy.remove(cy.elements().filter((element) => !kept.has(element.id())));
    const added = [];
    for (const wanted of elements) {
      const classes = wanted.classes.filter(Boolean);
      const old = cy.getElementById(wanted.data.id);
      if (old.empty()) added.push({ ...wanted, classes });
      else
        old
          .data(wanted.data)
          .classes(classes)
          .nodes()
          .position(wanted.position ?? {});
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

function reveal(cy, focus) {
  const isInView = (elements) => {
    const [box, view] = [elements.boundingBox(), cy.extent()];
    return box.x1 >= view.x1 && box.x2 <= view.x2 && box.y1 >= view.y1 && box.y2 <= view.y2;
  };
  const near = focus.union(focus.outgoers(".branch, .spoke").targets());
  if (zoomToFit(cy, cy.nodes()) >= LEAST_USEFUL_ZOOM) {
    if (!isInView(cy.nodes()) || cy.zoom() < LEAST_USEFUL_ZOOM) fit(cy);
  } else if (focus.nonempty() && !isInView(near)) {
    const level = Math.min(cy.zoom(), zoomToFit(cy, near));
    cy.zoom({ level, renderedPosition: focus.renderedPosition() });
    const box = near.renderedBoundingBox();
    const shift = (low, high, room) =>
      Math.max(0, MARGIN - low) + Math.min(0, room - MARGIN - high);
    cy.panBy({ x: shift(box.x1, box.x2, cy.width()), y: shift(box.y1, box.y2, cy.height()) });
  }
}
