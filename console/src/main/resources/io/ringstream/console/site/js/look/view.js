// Investigate: the shape of the graph, one entity's group, or the chain between two.
import { address, go } from "../address.js";
import { el } from "../dom.js";
import { disarm, rearm } from "../text.js";
import { group } from "./group.js";
import { overview } from "./overview.js";
import { pair } from "./pair.js";

export function lookView(terms, signal) {
  const { a, b } = terms;
  const freshness = { allow_stale: Boolean(terms.stale) };
  if (!a) return [question(terms), overview(freshness)];
  return [question(terms), b ? pair(a, b, freshness, signal) : group(a, freshness, signal)];
}

function question(terms) {
  const field = (name, placeholder) =>
    el("input", {
      name,
      placeholder,
      value: disarm(terms[name] ?? ""),
      spellcheck: "false",
      autocomplete: "off",
    });
  const [a, b] = [
    field("a", "host:10.1.2.3"),
    field("b", "another entity, to see the chain between them"),
  ];
  const stale = el("input", { name: "stale", type: "checkbox", checked: Boolean(terms.stale) });
  const onsubmit = (event) => {
    event.preventDefault();
    const [first, second] = [a, b].map((input) => rearm(input.value.trim())).filter(Boolean);
    go(address("look", { a: first, b: second, stale: stale.checked && "1" }));
  };
  return el(
    "form.question",
    { role: "search", onsubmit },
    el("label.joined", {}, el("span", {}, "Entity"), a),
    el("label.joined", {}, el("span", {}, "to"), b),
    el("button.primary", {}, "Look up"),
    el(
      "label.check",
      { title: "When the ring is behind or full, take an older graph in place of a refusal" },
      stale,
      "Accept stale",
    ),
    terms.a && el("a", { href: address("look", { stale: terms.stale }) }, "Overview"),
  );
}
