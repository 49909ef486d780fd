// The one place where a page learns that its answers are about a graph that has been replaced.
import { Refusal, call } from "./api.js";
import { heartbeat, samples } from "./masthead.js";

/**
 * @typedef {import("./look/views.js").View} View
 * @typedef {{generations: {id: number, serving: boolean}[]}} Status
 *
 * @typedef {object} Version
 * @property {number} [generation] changes with each cut, mute and lifting; absent if unknown
 * @property {View} [view]
 * @property {Refusal} [refusal] why there is no `view`
 * @property {number} [tagged] the watermark of the last tagging, if the view reads tags
 *
 * @typedef {"current" | "replaced" | "refreshed" | "unknown"} Standing
 */

/** A node without a controller is slow with its status, but may still give a stale answer. */
const STATUS_WAIT_MILLIS = 2000;

/**
 * Compares the version of the page's answers with the present one. Null on a page without answers.
 * @type {(() => Promise<Standing>) | null}
 */
let checkPage = null;

/** Ends when the answers on the page are replaced. */
let answers = new AbortController();

/**
 * Calls `ask` now, and again whenever a cut or a mute takes effect or the view is replaced. The
 * version is read before the questions, so no change can fall between the two unnoticed.
 *
 * @param {string | undefined} viewId
 * @param {AbortSignal} signal
 * @param {(version: Version, signal: AbortSignal) => void} ask
 * @param {(standing: Standing) => void} report gets the result of each comparison
 */
export async function followGraph(viewId, signal, ask, report) {
  const late = new Promise((resolve) => setTimeout(resolve, STATUS_WAIT_MILLIS, null));
  let shown = await read(viewId, Promise.race([readStatus(), late]));
  if (signal.aborted) return;
  const start = () => {
    answers = new AbortController();
    ask(shown, AbortSignal.any([signal, answers.signal]));
  };
  const check = async () => {
    const before = shown;
    const present = await read(viewId, readStatus());
    const standing = compare(before, present);
    if (signal.aborted || shown !== before) return standing;
    report(standing);
    if (standing === "replaced") {
      shown = present;
      answers.abort();
      start();
    }
    return standing;
  };
  let isChecking = false;
  /** @param {Event} beat */
  const onStatus = async (beat) => {
    if (isChecking) return;
    isChecking = true;
    const status = beat instanceof CustomEvent && beat.detail ? null : samples.at(-1).status;
    const standing = compare(shown, await read(viewId, status));
    // The masthead may have asked for this status before the page asked for its own.
    if (standing === "replaced") await check();
    else report(standing);
    isChecking = false;
  };
  heartbeat.addEventListener("status", onStatus, { signal });
  signal.addEventListener("abort", () => (checkPage = null));
  checkPage = check;
  start();
}

/**
 * Makes something of the page's answers, and throws a Refusal if their graph has been replaced.
 *
 * @template T
 * @param {() => Promise<T>} produce
 * @returns {Promise<T>}
 */
export async function whileCurrent(produce) {
  const [check, { signal }] = [checkPage, answers];
  if (!check) return produce();
  const replaced = new Promise((resolve) => signal.addEventListener("abort", resolve));
  const product = produce();
  await Promise.race([product, replaced]);
  const standing = await check();
  if (!signal.aborted && standing !== "replaced" && standing !== "unknown") return product;
  throw new Refusal({
    title: "These answers may be out of date",
    code: "outdated",
    detail:
      standing === "unknown"
        ? "This node cannot tell now whether a cut has deleted some of their links."
        : "The graph has been replaced since they were given. Export the new answers instead.",
  });
}

/**
 * @param {Version} shown
 * @param {Version} present
 * @returns {Standing}
 */
function compare(shown, present) {
  const isMissing = present.refusal?.problem.status === 404;
  if (present.generation === undefined || (present.refusal && !isMissing)) return "unknown";
  /** @param {Version} version */
  const identify = ({ generation, view, refusal }) =>
    JSON.stringify([
      generation,
      refusal?.problem.code,
      view && [view.created_at, view.where, view.state],
      view && view.state !== "ready" && [view.progress, view.reason],
    ]);
  if (identify(shown) !== identify(present)) return "replaced";
  const isSame = shown.view?.now === present.view?.now && shown.tagged === present.tagged;
  return isSame ? "current" : "refreshed";
}

/** @returns {Promise<Status | null>} */
function readStatus() {
  return call("GET", "status", undefined, 1).catch(() => null);
}

/**
 * @param {string | undefined} viewId
 * @param {Promise<Status | null> | Status | null} status
 * @returns {Promise<Version>}
 */
async function read(viewId, status) {
  const ofView = viewId ? await readView(viewId).catch((refusal) => ({ refusal })) : {};
  return { ...ofView, generation: (await status)?.generations.find((it) => it.serving)?.id };
}

/**
 * @param {string} id
 * @returns {Promise<Version>}
 */
async function readView(id) {
  /** @type {View} */
  const view = await call("GET", `views/${encodeURIComponent(id)}`, undefined);
  if (!/\btags\b/.test(view.where)) return { view };
  /** @type {{taggings: {watermark: number | null}[]}} */
  const { taggings } = await call("GET", "taggings", undefined);
  return { view, tagged: taggings.reduce((last, it) => Math.max(last, it.watermark ?? 0), 0) };
}
