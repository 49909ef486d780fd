// The canvas that grows. It draws an arrangement, and reports what is picked, opened or dragged.
// Names go in only as data and labels, never as ids or selectors.
import { drawingFrame } from "../look/drawing.js";
import { number } from "../text.js";
import { reveal } from "./viewport.js";

/** Cytoscape styles and measures each new element, so a large change is spread over frames. */
const ADDITIONS_A_FRAME = 100;

/** Moving or removing an element costs about this share of adding one. */
const COST_OF_OTHER_CHANGES = 0.25;
const MOST_EMPHASISED = 40;

/** `on` has `pick(place)`, `pickEdge(edge)`, `activate(place)` and `drag(name, position)`. */
export function growingCanvas(on, signal) {
  // What each element stands for, by its id. Cytoscape would restyle an element if its data changed.
  const drawn = new Map();
  const about = (element) => drawn.get(element.id()).about;
  const frame = drawingFrame([], signal, (node) => on.activate(about(node)));
  const { cy } = frame;
  const ids = new Map();
  const idOf = (key) => ids.get(key) ?? ids.set(key, `i${ids.size}`).get(key);
  const nodeId = (place) => idOf(place.fold ? `fold ${place.fold}` : `name ${place.name}`);
  let isRedrawing = false;
  let showing = null;
  // The edge to a leaf in a block is drawn only while the leaf is picked. They are kept by its name.
  let [spokes, pickedSpoke] = [new Map(), null];

  cy.on("select", ({ target }) => {
    if (isRedrawing) return;
    if (target.isNode()) on.pick(about(target));
    else if (about(target).to.fold) on.pick(about(target).to);
    else on.pickEdge(about(target));
  });
  cy.on("select", "node", ({ target }) => {
    emphasiseEdges(cy, target);
    const spoke = spokes.get(about(target).name);
    if (pickedSpoke) apply([{ data: pickedSpoke.data, isGone: true }]);
    pickedSpoke = spoke && drawn.has(nodeId(spoke[1].from)) && link(spoke);
    if (pickedSpoke) apply([pickedSpoke]);
  });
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
  /** `drawn` follows each change, so a redraw that is given up leaves a state to go on from. */
  const changesFor = (elements) => {
    const wanted = new Set(elements.map(({ data }) => data.id));
    const stale = [...drawn.values()].filter(({ data }) => !wanted.has(data.id));
    const edgesFirst = stale.sort((a, b) => (b.group === "edges") - (a.group === "edges"));
    const changes = edgesFirst.map(({ data }) => ({ data, isGone: true }));
    for (const element of elements) {
      const was = drawn.get(element.data.id);
      if (was && looksTheSame(was, element)) drawn.set(element.data.id, element);
      else changes.push(element);
    }
    return changes;
  };
  const apply = (changes) => {
    const [added, gone] = [[], cy.collection()];
    for (const change of changes) {
      const { group, data, position, classes } = change;
      const [was, element] = [drawn.get(data.id), cy.getElementById(data.id)];
      if (change.isGone) {
        gone.merge(element);
        drawn.delete(data.id);
        continue;
      }
      drawn.set(data.id, change);
      if (!was) {
        const grabbable = data.name !== "";
        added.push({ group, data: { ...data }, position: { ...position }, classes, grabbable });
        continue;
      }
      if (was.data.label !== data.label) element.data("label", data.label);
      if (String(was.classes) !== String(classes)) element.classes(classes);
      if (position) element.position({ ...position });
    }
    cy.remove(gone);
    cy.add(added);
  };
  /** A node's position is read from the canvas, because dragging changes it there. */
  const looksTheSame = (was, { data, classes, position }) => {
    const at = position && cy.getElementById(data.id).position();
    return (
      was.data.label === data.label &&
      String(was.classes) === String(classes) &&
      at?.x === position?.x &&
      at?.y === position?.y
    );
  };
  const find = (name) => cy.getElementById(nodeId({ name }));

  /** The entity `focus` stays where it is on the screen, unless its neighbours would not show. */
  const moveView = (places, focus) => {
    const isFirst = drawn.size === 0;
    const place = places.find(({ name }) => name === focus);
    const before = place && find(focus).position();
    if (before) {
      cy.panBy({ x: (before.x - place.x) * cy.zoom(), y: (before.y - place.y) * cy.zoom() });
    }
    reveal(cy, places, place ?? (isFirst && places[0]), isFirst);
  };
  const takeForOneFrame = (changes) => {
    let taken = 0;
    for (let cost = 0; cost < ADDITIONS_A_FRAME && taken < changes.length; taken++) {
      cost += drawn.has(changes[taken].data.id) ? COST_OF_OTHER_CHANGES : 1;
    }
    return changes.splice(0, taken);
  };
  const draw = async ({ places, edges }, focus, isWanted) => {
    await frame.mounted;
    if (!isWanted()) return;
    moveView(places, focus);
    const isSpare = ([, edge]) => edge.kind === "spoke" && !edge.to.isPinned;
    spokes = new Map([...edges].filter(isSpare).map((entry) => [entry[1].to.name, entry]));
    pickedSpoke = null;
    const lines = [...edges].filter((entry) => !isSpare(entry)).map(link);
    const changes = changesFor([...places.map(node), ...lines]);
    while (changes.length > 0 && isWanted()) {
      cy.batch(() => apply(takeForOneFrame(changes)));
      if (changes.length > 0) await new Promise(requestAnimationFrame);
    }
  };
  /** Resolves once all is drawn, or a later arrangement has taken this one's place. */
  const show = (arrangement, focus) => {
    const mine = draw(arrangement, focus, () => showing === mine && !signal.aborted);
    return (showing = mine);
  };
  const picture = async () => {
    for (let awaited; awaited !== showing;) await (awaited = showing);
    return frame.picture();
  };
  const select = (name) => {
    isRedrawing = true;
    cy.$(":selected").unselect();
    find(name).select();
    isRedrawing = false;
  };
  /** Picks the edge between two entities as a click would. A leaf's edge is drawn once it is picked. */
  const pickEdge = (from, to) => {
    select(to);
    const edge = find(from).edgesWith(find(to));
    find(to).unselect();
    return edge.select().length > 0;
  };
  return { ...frame, show, picture, select, pickEdge, positionOf: (name) => find(name).position() };
}

/** Faint edges can be followed once one of their ends is picked, unless that end is a hub. */
function emphasiseEdges(cy, node) {
  const edges = node.connectedEdges(".faint");
  cy.edges(".emphasised").removeClass("emphasised");
  if (edges.length <= MOST_EMPHASISED) edges.addClass("emphasised");
}
