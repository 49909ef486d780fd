// Turns a chain or a tree into Cytoscape's elements, each in its place. Touches nothing.
// Names go in only as data and labels, never as ids or selectors.
import { disarm, time } from "../text.js";

const CHAIN_STEP = { x: 230, y: 112 };
const TREE_ROW = 21;
const TREE_GUTTER = 44;
const CHAR_WIDTH = 7;

/** A chain winds from left to right and back, like a road up a hill. */
export function chainElements(steps) {
  const names = [steps[0].from, ...steps.map((step) => step.to)];
  const perRow = Math.max(5, Math.ceil(Math.sqrt(1.35 * names.length)));
  const nodes = names.map((name, index) => {
    const [row, column] = [Math.floor(index / perRow), index % perRow];
    const position = {
      x: CHAIN_STEP.x * (row % 2 ? perRow - 1 - column : column),
      y: CHAIN_STEP.y * row,
    };
    return node(index, name, shorten(name, 30), position, "step");
  });
  const edges = steps.map((step, index) =>
    edge(index, step, index, step.src === step.from, (index + 1) % perRow === 0 ? "turn" : "step"),
  );
  return { nodes, edges, rows: Math.ceil(names.length / perRow) };
}

/** A tree grows from left to right, with a row for each leaf and a column for each depth. */
export function treeElements(places) {
  const label = (place) => shorten(place.name, 30) + (place.hidden > 0 ? ` +${place.hidden}` : "");
  const lefts = [0];
  for (const column of Map.groupBy(places, (place) => place.depth).values()) {
    const chars = Math.max(...column.map((place) => label(place).length));
    lefts.push(lefts.at(-1) + CHAR_WIDTH * chars + TREE_GUTTER);
  }
  const [nodes, edges] = [[], []];
  let leaves = 0;
  const arrange = (place) => {
    const index = places.indexOf(place);
    const rows = place.children.map(arrange);
    const row = rows.length > 0 ? rows[Math.floor((rows.length - 1) / 2)] : leaves++;
    nodes[index] = node(
      index,
      place.name,
      label(place),
      { x: lefts[place.depth], y: TREE_ROW * row },
      "branch",
    );
    for (const child of place.children) {
      edges.push(
        edge(places.indexOf(child) - 1, child.link, index, child.link.src === place.name, "branch"),
      );
    }
    return row;
  };
  arrange(places[0]);
  return { nodes, edges };
}

function node(index, name, label, position, kind) {
  return { data: { id: `n${index}`, index, name, label }, position, classes: [kind] };
}

/** Link `index` leads from node `from` to node `index + 1`, along its own direction or against it. */
function edge(index, link, from, isAlong, kind) {
  const tags = link.tags.length > 0 && `#${link.tags.join(" #")}`;
  const lines = [time(link.time), link.sensor, tags]
    .filter(Boolean)
    .map((line) => shorten(line, 24));
  return {
    data: {
      id: `e${index}`,
      source: `n${from}`,
      target: `n${index + 1}`,
      link,
      label: lines.join("\n"),
    },
    classes: [kind, isAlong ? "along" : "against", tags ? "tagged" : "untagged"],
  };
}

function shorten(text, most) {
  const chars = [...disarm(text)];
  return chars.length > most ? `${chars.slice(0, most - 1).join("")}…` : chars.join("");
}
