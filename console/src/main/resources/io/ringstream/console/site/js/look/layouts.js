// Turns a chain into Cytoscape's elements, each in its place. Touches nothing.
// Names go in only as data and labels, never as ids or selectors.
import { disarm, time } from "../text.js";

const CHAIN_STEP = { x: 230, y: 112 };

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

function node(index, name, label, position, kind) {
  return { data: { id: `n${index}`, index, name, label }, position, classes: [kind] };
}

/** Link `index` leads from node `from` to node `index + 1`, along its own direction or against it. */
function edge(index, link, from, isAlong, kind) {
  const tags = link.tags.length > 0 && `#${link.tags.join(" #")}`;
  const lines = [time(link.time), link.kind || link.sensor, tags]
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

/** It keeps the end, because that says whose domain it is. */
export function shorten(text, most) {
  const chars = [...disarm(text)];
  if (chars.length <= most) return chars.join("");
  const tail = Math.floor(most / 2);
  return `${chars.slice(0, most - tail - 1).join("")}…${chars.slice(-tail).join("")}`;
}
