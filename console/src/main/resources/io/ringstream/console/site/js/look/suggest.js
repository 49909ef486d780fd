// Search as you type: a field that offers the entities whose names match what it holds.
import { address } from "../address.js";
import { el, fill } from "../dom.js";
import { name } from "../parts.js";
import { disarm, rearm } from "../text.js";
import { search } from "./matches.js";

const PAUSE_MILLIS = 150;
const MOST_SHOWN = 10;

/** Returns the list, to be put after `input`. `chosen` is called once the input holds a choice. */
export function suggestions(input, freshness, chosen) {
  const id = `suggestions-${input.name}`;
  const list = el("div.suggestions", { id, role: "listbox", "aria-label": "Matching entities" });
  let [names, active, timer, typing] = [[], -1, null, new AbortController()];

  const choose = (text) => {
    input.value = disarm(text);
    close();
    chosen();
  };
  const show = (found, remark) => {
    names = found;
    const option = (text, index) =>
      el("div", { id: `${id}-${index}`, role: "option", onclick: () => choose(text) }, name(text));
    fill(list, names.map(option), remark && el("p.hint", {}, remark));
    input.setAttribute("aria-expanded", String(names.length > 0));
    highlight(-1);
  };
  const highlight = (index) => {
    active = index;
    names.forEach((_, at) => list.children[at].setAttribute("aria-selected", String(at === index)));
    input.setAttribute("aria-activedescendant", index < 0 ? "" : `${id}-${index}`);
  };
  const stopAsking = () => {
    clearTimeout(timer);
    typing.abort();
    typing = new AbortController();
  };
  const close = () => {
    stopAsking();
    show([]);
  };
  const offer = async (q, signal) => {
    const terms = { limit: MOST_SHOWN, ...freshness };
    const found = await search(q, terms, signal).catch(() => null);
    if (!signal.aborted) show(found?.entities ?? [], found && remarkOn(found, q, freshness));
  };

  input.setAttribute("role", "combobox");
  input.setAttribute("aria-controls", id);
  input.setAttribute("aria-expanded", "false");
  input.addEventListener("input", () => {
    const q = rearm(input.value.trim());
    stopAsking();
    highlight(-1);
    if (q.length < 2) show([]);
    else timer = setTimeout(() => offer(q, typing.signal), PAUSE_MILLIS);
  });
  input.addEventListener("keydown", (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (step && names.length > 0)
      highlight(Math.max(-1, Math.min(names.length - 1, active + step)));
    else if (event.key === "Enter" && active >= 0) choose(names[active]);
    else return;
    event.preventDefault();
  });
  input.addEventListener("blur", close);
  // A click must not take the focus away first, which would close the list.
  list.addEventListener("mousedown", (event) => event.preventDefault());
  return list;
}

function remarkOn({ entities, complete }, q, freshness) {
  const href = address("look", { q, view: freshness.view, stale: freshness.allow_stale && "1" });
  if (!complete) return ["There may be more. ", el("a", { href }, "List them")];
  return entities.length === 0 && "No entity matches.";
}
