// Cytoscape's style sheet, in the colours of the theme.

/** An entity's kind is what comes before the colon. Shape tells kinds apart as well as colour. */
const KINDS = new Map([
  ["host", ["round-rectangle", "--kind-1"]],
  ["domain", ["ellipse", "--kind-2"]],
  ["account", ["diamond", "--kind-3"]],
]);
const OTHER = ["hexagon", "--faint"];

export function looks() {
  const theme = getComputedStyle(document.documentElement);
  const colour = (variable) => theme.getPropertyValue(variable);
  const kind = (node) => KINDS.get(node.data("name").split(":")[0]) ?? OTHER;
  const size = (node) => 8 + 3 * Math.log2(1 + node.data("degree")) + (kind(node)[0] === "diamond" ? 4 : 0);
  const text = {
    "font-family": "JetBrains Mono, monospace",
    "text-background-color": colour("--surface"),
    "text-background-opacity": 0.85,
    "text-background-padding": 2,
    "overlay-opacity": 0,
  };
  const rules = {
    node: {
      ...text,
      shape: (node) => kind(node)[0],
      width: size,
      height: size,
      "background-color": (node) => colour(kind(node)[1]),
      color: colour("--ink"),
      "font-size": 11.5,
      "text-valign": "bottom",
      "text-margin-y": 6,
    },
    edge: {
      ...text,
      width: 1.25,
      "curve-style": "straight",
      "line-color": colour("--edge"),
      "target-arrow-color": colour("--edge"),
      "target-arrow-shape": "triangle",
      "arrow-scale": 0.7,
      color: colour("--soft"),
      "font-size": 10,
      "line-height": 1.3,
      "text-wrap": "wrap",
      "text-background-opacity": 1,
      "text-background-padding": 4,
    },
    ".named, .near, .asked, .pointed, :selected": { label: "data(label)" },
    ".tagged": { width: 2, "line-color": colour("--warn"), "target-arrow-color": colour("--warn") },
    ".asked": { "border-width": 2, "border-color": colour("--ink"), "font-weight": "bold", "z-index": 2 },
    "node:selected, node.pointed": {
      "underlay-color": colour("--accent"),
      "underlay-opacity": 0.25,
      "underlay-padding": 6,
      "underlay-shape": "ellipse",
      "z-index": 3,
    },
    "edge:selected, edge.pointed": {
      width: 2.5,
      "line-color": colour("--accent"),
      "target-arrow-color": colour("--accent"),
      "z-compound-depth": "top",
    },
  };
  return Object.entries(rules).map(([selector, style]) => ({ selector, style }));
}
