import { svg } from "../dom.js";
import { count, number, percent } from "../text.js";

const RADIUS = 76;
const MOST_NUMBERED_STAGES = 24;

function fillTone(share) {
  if (share >= 0.9) return "bad";
  return share >= 0.7 ? "warn" : "plain";
}

/** A generation as a ring, clockwise from the head: an arc for each stage that it has room for. */
export function dial(ring, down) {
  const stages = ring?.stages ?? [];
  const slots = ring ? room(ring) : 1;
  const gap = slots > 1 ? Math.min(0.012, 0.2 / slots) : 0;
  const arc = (kind, slot, share) =>
    svg(`circle.${kind}`, {
      r: RADIUS,
      pathLength: 1,
      "stroke-dasharray": `${share * (1 / slots - gap)} 1`,
      transform: `rotate(${360 * (slot / slots + gap / 2) - 90})`,
    });
  const filled = (stage) => {
    const kind = down.has(stage.host) ? "down" : stage.sealed ? "sealed" : "builder";
    return [
      arc(`${kind}.open`, stage.index, 1),
      arc(kind, stage.index, stage.capacity && Math.min(1, stage.blocks / stage.capacity)),
    ];
  };
  const numbered = ({ index }) => {
    const angle = (2 * Math.PI * (index + 0.5)) / slots;
    return svg("text.index", { x: 96 * Math.sin(angle), y: 3.5 - 96 * Math.cos(angle) }, index);
  };
  const label = ring ? `${percent(ring.fill)} full, in ${count(stages.length, "stage")}` : "Empty";
  return svg(
    "svg.dial",
    { viewBox: "-106 -106 212 212", role: "img", "aria-label": label },
    Array.from({ length: slots }, (_, slot) => arc("free", slot, 1)),
    stages.map(filled),
    slots <= MOST_NUMBERED_STAGES && stages.map(numbered),
    ring && [
      svg(`text.fill.${fillTone(ring.fill)}`, { y: 4 }, percent(ring.fill)),
      svg("text.index", { y: 22 }, "of its room"),
    ],
  );
}

/** How many stages a generation may have. The status gives it only as the share that is used. */
function room({ stages, fill }) {
  const blocks = stages.reduce((sum, stage) => sum + stage.blocks, 0);
  const capacity = Math.min(...stages.map((stage) => stage.capacity || Infinity));
  return Math.max(stages.length, fill > 0 ? Math.round(blocks / fill / capacity) : 1);
}

/** From zero up, with the newest value on the right. */
export function sparkline(values) {
  const peak = Math.max(0, ...values);
  const last = Math.max(1, values.length - 1);
  const points = values
    .map((value, index) => `${(100 * index) / last},${20 - (19 * value) / (peak || 1)}`)
    .join(" ");
  return svg(
    "svg.sparkline",
    { viewBox: "0 0 100 21", preserveAspectRatio: "none", role: "img" },
    svg("title", {}, `At most ${number(peak)} lately`),
    svg("polygon", { points: `0,21 ${points} 100,21` }),
    svg("polyline", { points }),
  );
}
