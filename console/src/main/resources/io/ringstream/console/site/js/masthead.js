// Keeps the age of the graph and the cluster's health in sight in every view.
import { followAccount } from "./account.js";
import { address } from "./address.js";
import { ask, call, poll } from "./api.js";
import { el, patch } from "./dom.js";
import { asOf, badge, freshness } from "./parts.js";
import { count, number } from "./text.js";

const PERIOD_MILLIS = 1000;

/** Trouble is shown at once, and not after more tries. */
const TRIES = 1;

/** Two minutes of what the node has said, oldest first, so that the ring's view opens with a past. */
const KEPT_SAMPLES = 120;
export const samples = [];

/** Sends "status" after each attempt, with the Refusal as its detail if there was one. */
export const heartbeat = new EventTarget();

export function startMasthead() {
  const forever = new AbortController().signal;
  const [graph, health] = [el("span"), el("a", { href: address("ring") })];
  document.getElementById("pulse").append(graph, health);
  followAccount(heartbeat);

  let last = null;
  poll(PERIOD_MILLIS, forever, async () => {
    const answer = await ask("summary", { allow_stale: true }, TRIES).catch(() => null);
    last = answer ?? last;
    patch(graph, describeGraph(last, answer !== null));
  });

  poll(PERIOD_MILLIS, forever, async () => {
    const [status, refusal] = await call("GET", "status", undefined, TRIES).then(
      (s) => [s],
      (r) => [null, r],
    );
    if (status) samples.push({ millis: performance.now(), status });
    if (samples.length > KEPT_SAMPLES) samples.shift();
    patch(health, describeHealth(status));
    heartbeat.dispatchEvent(new CustomEvent("status", { detail: refusal }));
  });
}

function describeGraph(answer, isCurrent) {
  const mutes = answer?.mutes ?? [];
  return [
    el(
      "span",
      {},
      mutes.length > 0 &&
        el(
          "a",
          { href: address("orders", { kind: "mute" }), title: mutes.join(", ") },
          `${count(mutes.length, "mute")} in force`,
        ),
    ),
    answer &&
      el(
        "span",
        { "data-watermark": answer.watermark, title: `Watermark ${number(answer.watermark)}` },
        `Graph ${asOf(answer)}`,
      ),
    isCurrent
      ? freshness(answer)
      : badge("bad", "no answer", "The time is that of the last answer"),
  ];
}

function describeHealth(status) {
  if (!status) return badge("bad", "no status");
  if (status.control_leader === null) return badge("bad", "controller unreachable");
  const down = status.nodes.filter((node) => !node.up).length;
  if (down > 0) return badge("bad", `${count(down, "node")} down`);
  if (status.warnings.length > 0) return badge("warn", count(status.warnings.length, "warning"));
  return status.whole
    ? badge("good", `${count(status.nodes.length, "node")}, healthy`)
    : badge("warn", "catching up");
}
