import { el, fill } from "../dom.js";
import { note, panel } from "../parts.js";
import { explain } from "../refusal.js";

/**
 * A place that waits for an answer, and then holds it or its refusal. `produce` asks and draws;
 * it is handed a function with which it can put something else in the same place later.
 */
export function answered(title, produce) {
  const place = el("div.answered", {}, panel(title, null, note("Asking…")));
  const show = async (step) => {
    place.setAttribute("aria-busy", "true");
    const content = await step(show).catch((refusal) =>
      panel(
        title,
        null,
        explain(refusal, () => show(produce)),
      ),
    );
    const focused = place.contains(document.activeElement) && document.activeElement.id;
    fill(place, content);
    place.removeAttribute("aria-busy");
    if (focused) document.getElementById(focused)?.focus();
  };
  show(produce);
  return place;
}
