// A histogram of links over time. Dragging across it sets the filter's range.
import { el, svg } from "../dom.js";
import { count, time } from "../text.js";

const [SECOND, MINUTE, HOUR, DAY] = [1e3, 6e4, 36e5, 864e5];
const STEPS = [
  SECOND,
  5 * SECOND,
  15 * SECOND,
  MINUTE,
  5 * MINUTE,
  15 * MINUTE,
  HOUR,
  3 * HOUR,
  6 * HOUR,
  12 * HOUR,
  DAY,
];
const MOST_BARS = 80;
const FEWEST_BARS = 20;
const HEIGHT = 100;

/** `times` are milliseconds. `setRange` gets the first bar's start and the last one's end. */
export function histogram(allTimes, { from, to }, setRange) {
  const [first, last] = span(allTimes, from, to);
  const times = allTimes.filter((millis) => millis >= first && millis <= last);
  const least = (last - first) / (MOST_BARS - 1);
  const step = STEPS.find((millis) => millis >= least) ?? Math.ceil(least / DAY) * DAY;
  const start = Math.floor(first / step) * step;
  const counts = Array(Math.max(FEWEST_BARS, Math.floor((last - start) / step) + 1)).fill(0);
  times.forEach((millis) => counts[Math.floor((millis - start) / step)]++);
  const at = (index) => start + index * step;
  const spelled = (index) => time(new Date(at(index)).toISOString());

  // By the square root, a single link still shows beside a thousand.
  const tallest = Math.sqrt(Math.max(1, ...counts));
  const bars = counts.map((links, x) => {
    const height = links && Math.max(4, (HEIGHT * Math.sqrt(links)) / tallest);
    const isOut = at(x + 1) <= (from ?? -Infinity) || at(x) >= (to ?? Infinity);
    return svg(
      "rect",
      { x: x + 0.1, y: HEIGHT - height, width: 0.8, height, class: isOut && "out" },
      svg("title", {}, `${count(links, "link")} from ${spelled(x)}`),
    );
  });
  const brush = svg("rect.brush", { y: 0, height: HEIGHT, width: 0 });
  const chart = svg(
    "svg",
    {
      viewBox: `0 0 ${counts.length} ${HEIGHT}`,
      preserveAspectRatio: "none",
      role: "img",
      "aria-label": "Links over time. Drag to set a range, or type one into the filter.",
    },
    bars,
    brush,
  );
  onDrag(chart, counts.length, (low, high, isOver) => {
    brush.setAttribute("x", low);
    brush.setAttribute("width", high + 1 - low);
    if (isOver) setRange(at(low), at(high + 1));
  });
  const axis = [spelled(0), "drag to filter", spelled(counts.length)];
  return el(
    "div.histogram",
    {},
    chart,
    el(
      "div.hint",
      {},
      axis.map((text) => el("span", {}, text)),
    ),
  );
}

/** Once there is a range, the chart closes in on it, so that a second drag can be finer. */
function span(times, from, to) {
  const first = times.reduce((a, b) => Math.min(a, b));
  const last = times.reduce((a, b) => Math.max(a, b));
  const [low, high] = [Math.max(first, from ?? first), Math.min(last, to ?? last)];
  const margin = Math.max(SECOND, (high - low) / 4);
  return low > high
    ? [first, last]
    : [Math.max(first, low - margin), Math.min(last, high + margin)];
}

function onDrag(chart, bars, dragged) {
  let anchor = null;
  const barAt = ({ clientX }) => {
    const { left, width } = chart.getBoundingClientRect();
    return Math.max(0, Math.min(bars - 1, Math.floor((bars * (clientX - left)) / width)));
  };
  const report = (isOver) => (event) => {
    if (anchor === null) return;
    const ends = [anchor, barAt(event)];
    if (isOver) anchor = null;
    dragged(Math.min(...ends), Math.max(...ends), isOver);
  };
  chart.addEventListener("pointerdown", (event) => {
    anchor = barAt(event);
    chart.setPointerCapture(event.pointerId);
  });
  chart.addEventListener("pointermove", report(false));
  chart.addEventListener("pointerup", report(true));
}
