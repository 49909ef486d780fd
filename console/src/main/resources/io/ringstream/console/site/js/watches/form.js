// Where a watch is set. The lists are pasted, one name a line.
import { call } from "../api.js";
import { el, fill } from "../dom.js";
import { confirm, idField, panel } from "../parts.js";
import { mayChange } from "../permissions.js";
import { explain } from "../refusal.js";
import { statement } from "../statements.js";
import { count, disarm, rearm } from "../text.js";

/** Neither a URL's scheme nor the beginning of an IPv6 address is a prefix. */
const PREFIX = /^(?![a-f]{1,4}:[\da-f]{0,4}:)[a-z]+:(?!\/\/)/;

/** Logs give hosts and domains in lower case, without wildcards, brackets, masks or a final dot. */
const NOT_AS_LOGGED = /^(?:host|domain):.*(?:[A-Z\s*[]|\.$|\/\d+$)|^host:(?=.*:)(?:.*:)?0[\da-f]/;
const PATTERN = /^(?:domain:)?\*\.[^A-Z]+$|^(?:host:)?(?:[^/:]+\/)?[\da-f.:]+\/\d{1,3}$/;
const PLAIN = { spellcheck: "false", autocomplete: "off" };

export function watchForm(terms) {
  const result = el("div.result", { "aria-live": "polite" });
  const list = (name, attributes) =>
    el(
      "textarea",
      { name, ...PLAIN, ...attributes },
      (terms[name] ?? "").split("\n").map(disarm).join("\n"),
    );
  const form = el(
    "form.order",
    {},
    el(
      "p.meaning",
      {},
      "A watch alerts once for each name that is, or comes to be, in one group with a target. Without targets, it alerts when a name is first seen, and a name may be a network or a suffix such as *.bad.example.",
    ),
    el(
      "label",
      {},
      "Names, one a line",
      list("a", { rows: 7, required: true, placeholder: "domain:bad.example\nhost:203.0.113.9" }),
    ),
    el("label", {}, "Targets (optional)", list("b", { rows: 3, placeholder: "host:10.0.0.7" })),
    el("label", {}, "View, with targets (optional)", el("input", { name: "view", ...PLAIN })),
    el(
      "label",
      {},
      "Without targets: alert for each neighbour, up to this many times (optional)",
      el("input", { name: "max_alerts", type: "number", min: 1, max: 100000 }),
    ),
    el(
      "label",
      {},
      "Webhook (optional)",
      el("input", {
        name: "webhook",
        type: "url",
        placeholder: "https://hooks.example/…",
        ...PLAIN,
      }),
    ),
    el(
      "label",
      {},
      "The webhook's receiver",
      el(
        "select",
        { name: "format" },
        el("option", { value: "" }, "Any"),
        el("option", { value: "slack" }, "Slack"),
        el("option", { value: "splunk" }, "Splunk's HTTP Event Collector"),
      ),
    ),
    el("label", {}, "Id of the watch", idField(terms.id, { required: true })),
    el("div.actions", {}, el("button.primary", { id: "set-watch" }, "Set the watch")),
    result,
  );
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    fill(result);
    fill(result, await save(form).catch((refusal) => explain(refusal, () => form.requestSubmit())));
    result.scrollIntoView({ block: "nearest" });
  });
  return panel("New watch", null, form);
}

function names(text) {
  return text
    .split("\n")
    .map((line) => line.trim())
    .filter((line) => line && !line.startsWith("#"))
    .map(rearm);
}

async function save(form) {
  const id = form.elements.id.value;
  const [a, b] = [names(form.elements.a.value), names(form.elements.b.value)];
  const { webhook, format, view, max_alerts: most } = form.elements;
  const body = {
    a,
    b: b.length > 0 ? b : null,
    webhook: webhook.value || null,
    format: format.value || null,
    view: view.value.trim() || null,
    each_neighbor: most.value !== "",
    max_alerts: most.value === "" ? null : Number(most.value),
  };
  const old = (await call("GET", "watches")).watches.find((watch) => watch.id === id);
  if (old && !mayChange("watch", old.owner))
    return el("p.warning", {}, `${id} belongs to ${disarm(old.owner)}. Choose another id.`);
  const agreed =
    !old ||
    (await confirm(
      `Replace the watch ${id}?`,
      `This takes the place of its ${count(old.names, "name")}, its targets and its webhook. Names that have alerted do not alert again.`,
      "Replace it",
    ));
  if (!agreed) return null;
  const { watch, secret } = await call("PUT", `watches/${id}`, body);
  const whole = b.length > 0 ? [...a, ...b] : a.filter((name) => !PATTERN.test(name));
  const bare = whole.filter((name) => !PREFIX.test(name)).length;
  const odd = whole.filter((name) => NOT_AS_LOGGED.test(name));
  const correction = ({ watches }) => {
    const now = watches.find((it) => it.id === id);
    return now?.set_at !== watch.set_at && `${id} has been ${now ? "replaced" : "removed"}.`;
  };
  return statement(
    correction,
    el("p", {}, el("strong", {}, watch.id), ` watches ${count(watch.names, "name")}.`),
    bare > 0 &&
      el(
        "p.warning",
        {},
        `A prefix such as host: or domain: is missing from ${count(bare, "name")}. Names from logs always have one, so those may never match.`,
      ),
    odd.length > 0 &&
      el(
        "p.warning",
        {},
        `No log gives a name like ${disarm(odd[0])}, so ${count(odd.length, "name")} may never match. A watch compares whole names, byte for byte.`,
      ),
    secret && el("p.hint", {}, "Its posts are signed with ", el("code.secret", {}, secret)),
  );
}
