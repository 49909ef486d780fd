// An analyst's own filter: a range of time, kinds, and excluded entities. It lives in the address,
// becomes the `where` of each question, and changes nothing for anyone else.
import { el } from "../dom.js";
import { button, name } from "../parts.js";
import { quote, touching } from "../text.js";

export const NO_FILTER = { from: null, to: null, kinds: [], not: [] };

/** Whatever is not a list of strings in JSON counts as an empty one. */
export function strings(json) {
  try {
    return JSON.parse(json).filter((item) => typeof item === "string");
  } catch {
    return [];
  }
}

export function listTerm(list) {
  return list.length > 0 && JSON.stringify(list);
}

/** Times are milliseconds; `from` is included, and `to` is not. */
export function readFilter(terms) {
  const millis = (text) =>
    /^\d{4}-/.test(text) && Date.parse(text) >= -6e13 ? Date.parse(text) : null;
  const { from, to, kinds, not } = terms;
  return { from: millis(from), to: millis(to), kinds: strings(kinds), not: strings(not) };
}

export function filterTerms({ from, to, kinds, not }) {
  return { from: iso(from), to: iso(to), kinds: listTerm(kinds), not: listTerm(not) };
}

/** The terms of a question: `where`, or nothing. */
export function where({ from, to, kinds, not }) {
  const tests = [
    from !== null && `time >= timestamp("${iso(from)}")`,
    to !== null && `time < timestamp("${iso(to)}")`,
    kinds.length > 0 && `kind in [${kinds.map(quote).join(", ")}]`,
    not.length > 0 && `!(${touching(...not)})`,
  ].filter(Boolean);
  return tests.length > 0 ? { where: tests.join(" && ") } : {};
}

export function toggled(list, item) {
  return list.includes(item) ? list.filter((other) => other !== item) : [...list, item];
}

export function kindName(kind) {
  return kind === "" ? "no kind" : name(kind);
}

/** `change` gets the next filter. */
export function filterBar(filter, change) {
  const bound = (label, end) => {
    const input = el("input", {
      name: end,
      value: iso(filter[end])?.slice(0, 19).replace("T", " "),
      placeholder: "any time",
      pattern: String.raw`\d{4}-\d\d-\d\d( \d\d:\d\d(:\d\d)?)?`,
      title: "In UTC, as 2026-03-01 or 2026-03-01 12:00",
      autocomplete: "off",
      onchange: () => {
        if (!input.reportValidity()) return;
        const [day, clock = "00:00"] = input.value.split(" ");
        change({ ...filter, [end]: readFilter({ [end]: `${day}T${clock}Z` })[end] });
      },
    });
    return el("label.joined", {}, el("span", {}, label), input);
  };
  const chip = (list, item, ...words) =>
    button([words, " ×"], () => change({ ...filter, [list]: toggled(filter[list], item) }), {
      class: "chip",
      title: "Take this out of the filter",
    });
  return el(
    "div.filter",
    { role: "group", "aria-label": "Your filter" },
    bound("From", "from"),
    bound("Until", "to"),
    filter.kinds.map((kind) => chip("kinds", kind, "kind ", kindName(kind))),
    filter.not.map((entity) => chip("not", entity, "without ", name(entity))),
    where(filter).where
      ? button("Clear the filter", () => change(NO_FILTER), { class: "quiet", id: "clear-filter" })
      : el("span.hint", {}, "Times are in UTC. A filter changes only what you see."),
  );
}

function iso(millis) {
  return millis === null ? null : new Date(millis).toISOString().replace(".000Z", "Z");
}
