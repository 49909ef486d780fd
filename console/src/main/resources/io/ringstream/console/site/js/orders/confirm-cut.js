// Asks before a cut. The number in the question is the cut's limit, so no more can be deleted.
import { call } from "../api.js";
import { el } from "../dom.js";
import { countExactly } from "../dry-run.js";
import { confirm } from "../parts.js";
import { count, number, percent, readsNow } from "../text.js";

/**
 * Brings the count up to date before the question and after it, and asks again if it has passed
 * the limit meanwhile. Counting is refused with `conflict` if the holds have changed.
 *
 * @param {string} drop
 * @param {import("../dry-run.js").DryRun} previewed
 * @param {Element} hint shows the progress of a long count
 * @returns {Promise<number | null>} the agreed limit, or null if the user declined or edited the form
 */
export async function confirmCut(drop, previewed, hint) {
  /** @type {{holds: Record<string, {keep: string}>}} */
  const { holds } = await call("GET", "holds", undefined);
  const growsWithTime = [drop, ...Object.values(holds).map((hold) => hold.keep)].some(readsNow);
  let run = await countExactly({ drop, cursor: previewed.cursor }, hint);
  while (hint.isConnected) {
    // Without a margin, a cut of links that keep arriving or aging could never succeed.
    const isGrowing = growsWithTime || run.would_drop > previewed.would_drop;
    const limit = isGrowing ? run.suggested_max_dropped : run.would_drop;
    if (!(await ask(drop, run, limit))) break;
    run = await countExactly({ drop, cursor: run.cursor }, hint);
    if (hint.isConnected && run.would_drop <= limit) return limit;
  }
  return null;
}

/**
 * @param {string} drop
 * @param {import("../dry-run.js").DryRun} run
 * @param {number} limit
 * @returns {Promise<boolean>}
 */
function ask(drop, { would_drop: counted, would_keep: others }, limit) {
  const hasMargin = limit > counted;
  const share = percent(counted && counted / (counted + others));
  const sentences = [
    `The count is ${count(counted, "link")}, or ${share} of all that is stored.`,
    hasMargin && "More links may match by the time the cut is ordered, and they go too.",
    `The cut fails, and drops nothing, if more than ${number(limit)} would go.`,
    "It can be cancelled while it runs, but not once it is done.",
  ];
  return confirm(
    `Delete ${hasMargin ? "up to " : ""}${count(limit, "link")} for good?`,
    sentences.filter(Boolean).join(" "),
    "Order the cut",
    el("pre", {}, drop),
  );
}
