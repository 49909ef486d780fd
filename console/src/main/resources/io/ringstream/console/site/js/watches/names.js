// Shows the names and the targets of a watch.
import { call } from "../api.js";
import { el, fill } from "../dom.js";
import { csvButton } from "../exports.js";
import { inform } from "../parts.js";
import { explain } from "../refusal.js";
import { count, disarm, number } from "../text.js";

const MOST_SHOWN = 1000;

/** @param {string} id */
export async function showNames(id) {
  const body = el("div.result", {}, el("p.hint", {}, "Asking…"));
  inform("The watch's names", el("h2", {}, id), body);
  const lists = call("GET", `watches/${id}`, undefined);
  fill(body, await lists.then(describe, (refusal) => explain(refusal, null)));
}

/** @param {{a: string[], b: string[] | null}} lists */
function describe({ a, b }) {
  const rows = () => [
    ["name", "list"],
    ...a.map((name) => [name, "names"]),
    ...(b ?? []).map((name) => [name, "targets"]),
  ];
  return [list(a, "name"), b && list(b, "target"), el("div", {}, csvButton("watch.csv", rows))];
}

/**
 * @param {string[]} names
 * @param {string} noun
 */
function list(names, noun) {
  const rest = `. These are the first ${number(MOST_SHOWN)}, and the CSV file has all.`;
  return [
    el("p", {}, count(names.length, noun), names.length > MOST_SHOWN && rest),
    el("pre", { tabindex: 0 }, names.slice(0, MOST_SHOWN).map(disarm).join("\n")),
  ];
}
