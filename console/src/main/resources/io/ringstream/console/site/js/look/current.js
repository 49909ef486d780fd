// A page's answers, which are asked for again or marked once they may be out of date.
import { go } from "../address.js";
import { el, fill, patch } from "../dom.js";
import { followGraph } from "../graph-version.js";
import { button, note } from "../parts.js";
import { inView } from "./views.js";

/** A view may be refreshed every second, so that must not take an investigation away. */
const WARNINGS = new Map([
  ["refreshed", "A refresh or a tagging may have changed this view since these answers."],
  ["unknown", "This node cannot tell now whether a cut or a mute has outdated these answers."],
]);

/**
 * @param {string | undefined} viewId
 * @param {AbortSignal} signal
 * @param {(signal: AbortSignal) => unknown} answers
 * @returns {Element}
 */
export function keptCurrent(viewId, signal, answers) {
  const warning = el("p.warning", { id: "outdated", role: "status", hidden: true });
  const place = el("div.answered", {}, note("Asking…"));
  followGraph(
    viewId,
    signal,
    (version, asking) =>
      fill(place, warning, viewId ? inView(version, () => answers(asking)) : answers(asking)),
    (standing) => {
      const words = place.querySelector(".stamp") && WARNINGS.get(standing);
      warning.hidden = !words;
      const again = button("Ask again", () => go(location.hash), { class: "quiet" });
      patch(warning, words && [words, " ", again]);
    },
  );
  return place;
}
