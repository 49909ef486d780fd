// Cytoscape's style sheet, in the colours of the theme.

/** An entity's kind is what comes before the colon. Shape tells kinds apart as well as colour. */
const KINDS = new Map([
  ["host", { shape: "round-rectangle", size: 10, colour: "--kind-1" }],
  ["domain", { shape: "ellipse", size: 11, colour: "--kind-2" }],
  ["account", { shape: "diamond", size: 13, colour: "--kind-3" }],
]);
const OTHER = { shape: "hexagon", size: 11, colour: "--faint" };
const BEYOND_ASCII = /[^ -~]/;

export function looks() {
  const theme = getComputedStyle(document.documentElement);
  const colour = (variable) => theme.getPropertyValue(variable);
  const kind = (node) => KINDS.get(node.data("name").split(":")[0]) ?? OTHER;
  const stroke = (width, variable) => ({
    width,
    "line-color": colour(variable),
    "source-arrow-color": colour(variable),
    "target-arrow-color": colour(variable),
  });
  const text = {
    label: "data(label)",
    "font-family": "JetBrains Mono, monospace",
    "text-background-color": colour("--surface"),
    "text-background-opacity": 1,
    "text-background-padding": 2,
    "text-events": "yes",
    "overlay-opacity": 0,
    "min-zoomed-font-size": 5,
  };
  const rules = {
    core: { "outside-texture-bg-opacity": 0 },
    node: {
      ...text,
      shape: (node) => kind(node).shape,
      width: (node) => kind(node).size,
      height: (node) => kind(node).size,
      "background-color": (node) => colour(kind(node).colour),
      color: colour("--ink"),
      "font-size": 11.5,
      // A canvas cannot underline single letters, so the whole name is framed.
      "text-border-width": (node) => (BEYOND_ASCII.test(node.data("name")) ? 1 : 0),
      "text-border-color": colour("--bad"),
      "text-border-opacity": 1,
    },
    edge: {
      ...text,
      ...stroke(1.25, "--edge"),
      "curve-style": "straight",
      "arrow-scale": 0.75,
      color: colour("--soft"),
      "font-size": 10,
      "line-height": 1.3,
      "text-wrap": "wrap",
    },
    // In a chain the names go above the line and the captions below, so that they never meet.
    "node.step": { "text-valign": "top", "text-margin-y": -7 },
    "edge.step": { "text-margin-y": (edge) => 6 + 7 * edge.data("label").split("\n").length },
    "edge.turn": { "text-margin-y": -6 },
    ".step.along, .turn.along": { "target-arrow-shape": "triangle" },
    ".step.against, .turn.against": { "source-arrow-shape": "triangle" },
    "node.branch": {
      "text-halign": "right",
      "text-valign": "center",
      "text-margin-x": 4,
      "text-background-padding": 4,
    },
    "edge.branch": {
      label: "",
      "curve-style": "round-taxi",
      "taxi-direction": "rightward",
      "edge-distances": "node-position",
      "taxi-turn": -58,
      "taxi-radius": 6,
    },
    "edge.branch.counted": { "target-label": "data(label)", "target-text-offset": 26 },
    "edge.faint": {
      label: "",
      "curve-style": "haystack",
      "haystack-radius": 0,
      "line-opacity": 0.4,
    },
    "edge.emphasised, edge.spoke": { ...stroke(1.25, "--accent"), "line-opacity": 0.6 },
    "edge.across, edge.spoke": {
      "curve-style": "unbundled-bezier",
      "control-point-distances": 36,
      "line-style": "dashed",
    },
    "edge.across:loop": { "curve-style": "bezier", "control-point-step-size": 22 },
    "node.open": { "font-weight": "bold" },
    "node.pinned": { "outline-width": 2, "outline-offset": 2, "outline-color": colour("--warn") },
    "node.fold": { shape: "tag", "background-color": colour("--edge"), color: colour("--accent") },
    ".tagged": { ...stroke(2, "--warn"), "z-index": 1 },
    "#n0": { "font-weight": "bold" },
    "node:selected, node.pointed": {
      color: colour("--accent"),
      "underlay-color": colour("--accent"),
      "underlay-opacity": 0.25,
      "underlay-padding": 4,
      "underlay-shape": "ellipse",
    },
    "edge:selected, edge.pointed": { ...stroke(2, "--accent"), "line-opacity": 1, "z-index": 2 },
  };
  return Object.entries(rules).map(([selector, style]) => ({ selector, style }));
}
