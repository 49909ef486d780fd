import { svg } from "../dom.js";
import { count, number } from "../text.js";

const RADIUS = 76;
const HOMES_RADIUS = 113;
const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/**
 * A generation's ring, clockwise from the head, with an arc for each stage in memory. The disc
 * inside stands for the retired stages. The ring has no capacity, so it shows no free places.
 * Homes surround it, since a link passes them first.
 */
export function dial(ring, down) {
  const stages = ring?.stages ?? [];
  const slots = Math.max(1, stages.length);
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
  const homes = ring?.homes ?? [];
  const edge = homes.length > 0 ? HOMES_RADIUS + 3 : 106;
  return svg(
    "svg.dial",
    { viewBox: `${-edge} ${-edge} ${2 * edge} ${2 * edge}`, role: "img", "aria-label": label },
    homes.map((node, partition) => home(node, partition, homes.length, down.has(node))),
    stages.length === 0 && arc("free", 0, 1),
    retired > 0 && svg("circle.retired", { r: RADIUS - 16 }),
    stages.map(filled),
    stages.map(numbered),
    ring && centre(ring.directory),
  );
}

function home(node, partition, partitions, isDown) {
  const gap = Math.min(0.012, 0.25 / partitions);
  return svg(
    isDown ? "circle.home.down" : "circle.home",
    {
      r: HOMES_RADIUS,
      pathLength: 1,
      "stroke-dasharray": `${1 / partitions - gap} 1`,
      transform: `rotate(${360 * (partition / partitions + gap / 2) - 90})`,
    },
    svg("title", {}, `The home of partition ${partition} is node ${node}`),
  );
}

function centre({ entities_in_memory, entities_on_disk }) {
  const entities = entities_in_memory + entities_on_disk;
  const onDisk = Math.floor((100 * entities_on_disk) / entities);
  return [
    svg("text.total", { y: 0 }, COMPACT.format(entities)),
    svg("text.index", { y: 16 }, entities === 1 ? "entity" : "entities"),
    entities_on_disk > 0 && svg("text.index", { y: 30 }, `${onDisk || "<1"}% on disk`),
  ];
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
