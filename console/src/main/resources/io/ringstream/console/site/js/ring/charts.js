import { svg } from "../dom.js";
import { count, number } from "../text.js";

const RADIUS = 76;
const LEAST_SLOTS = 4;

/** A generation's ring, clockwise from the head: an arc for each stage in memory. */
export function dial(ring, down) {
  const stages = ring?.stages ?? [];
  const slots = ring ? Math.max(LEAST_SLOTS, stages.length) : 1;
  const gap = slots > 1 ? 0.012 : 0;
  const arc = (kind, slot, share) =>
    svg(`circle.${kind}`, {
      r: RADIUS,
      pathLength: 1,
      "stroke-dasharray": `${share * (1 / slots - gap)} 1`,
      transform: `rotate(${360 * (slot / slots + gap / 2) - 90})`,
    });
  const filled = (stage, slot) => {
    const kind = down.has(stage.host) ? "down" : stage.sealed ? "sealed" : "builder";
    return [
      arc(`${kind}.open`, slot, 1),
      arc(kind, slot, stage.capacity && Math.min(1, stage.blocks / stage.capacity)),
    ];
  };
  const numbered = ({ index }, slot) => {
    const angle = (2 * Math.PI * (slot + 0.5)) / slots;
    return svg("text.index", { x: 98 * Math.sin(angle), y: 3.5 - 98 * Math.cos(angle) }, index);
  };
  const retired = ring?.directory.retired_stages;
  const label = ring
    ? `${count(stages.length, "stage")} in memory, ${number(retired)} on disk`
    : "Empty";
  return svg(
    "svg.dial",
    { viewBox: "-106 -106 212 212", role: "img", "aria-label": label },
    Array.from({ length: slots }, (_, slot) => arc("free", slot, 1)),
    stages.map(filled),
    stages.map(numbered),
    ring && [
      svg("text.fill.plain", { y: 4 }, number(retired)),
      svg("text.index", { y: 22 }, retired === 1 ? "stage on disk" : "stages on disk"),
    ],
  );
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
