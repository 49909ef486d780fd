// Says what a refusal means, and what can be done about it.
import { address, go, here } from "./address.js";
import { Refusal } from "./api.js";
import { el } from "./dom.js";
import { button } from "./parts.js";
import { otherNodeLinks } from "./ring/remedies.js";
import { disarm } from "./text.js";
import { askForToken } from "./token.js";

const MEANINGS = {
  no_reply: [
    "This node is silent",
    "Every node serves this console, so another may answer. You will have to sign in there.",
  ],
  unavailable: [
    "No sure answer now",
    "The cluster refuses rather than guess. This usually passes within seconds.",
  ],
  ring_behind: [
    "The ring is behind",
    "Links are saved that the groups do not show yet, so an answer now might be out of date.",
  ],
  backpressure: ["This node is busy", "Nothing was done. Try again in a moment."],
  cursor_expired: [
    "These pages are gone",
    "All pages are of one watermark, and that graph has been replaced.",
  ],
  invalid_predicate: ["This predicate cannot be used", "Nothing was done."],
  invalid_request: ["This cannot succeed as written", "Nothing was done."],
  conflict: ["This conflicts with what is set already", "Nothing was changed."],
  precondition_failed: ["This was changed meanwhile", "That newer change stands."],
  forbidden: ["Your token may not do this", "Nothing was done."],
};

/** What each page calls the fields that the API names in its refusals. */
const LABELS = {
  look: {
    a: "the first entity",
    b: "the second entity",
    entity: "the entity",
    entities: "each name",
    other: "the other entity",
    q: "the search",
    where: "the filter",
    view: "the view's name",
    id: "the view's name",
  },
  orders: { drop: "the predicate", where: "the predicate", tag: "the tag", id: "the id" },
  holds: { drop: "the predicate", keep: "the predicate", id: "the id" },
  watches: {
    a: "“Names”",
    b: "“Targets”",
    view: "a view",
    webhook: "the webhook",
    format: "the webhook's receiver",
    each_neighbor: "an alert for each neighbour",
    max_alerts: "the number of alerts",
    id: "the id",
  },
};

const IN_DOUBT = "It may have been done all the same, by this try or an earlier one.";

/** Anything but a Refusal is a bug, and is thrown on. */
export function explain(refusal, retry) {
  if (!(refusal instanceof Refusal)) throw refusal;
  const { code, status, title } = refusal.problem;
  const [heading, usual] = MEANINGS[code] ?? [title];
  const doubt = `${IN_DOUBT} ${retry ? "It is safe to try again." : "Check before you repeat it."}`;
  const meaning = refusal.afterDoubt && code !== "precondition_failed" ? doubt : usual;
  return el(
    "div.refusal",
    { role: "alert", "data-code": code },
    el("h3", {}, heading, el("code", {}, status && `${status} ${code}`)),
    el("p", {}, disarm(inPageWords(refusal.problem))),
    meaning && el("p.hint", {}, meaning),
    el("div.actions", {}, remedies(code, status, retry)),
  );
}

function inPageWords({ detail = "", field }) {
  if (!field) return detail;
  const labels = new Map(Object.entries(LABELS[here().view] ?? {}));
  return detail
    .replace(/'(\w+)'/g, (quoted, name) => labels.get(name) ?? quoted)
    .replace(/^./, (first) => first.toUpperCase());
}

function remedies(code, status, retry) {
  const { view, terms } = here();
  const mayPass = !status || status === 429 || status === 503;
  const acceptStale = () => go(address("look", { ...terms, stale: "1" }));
  return [
    retry && mayPass && button("Try again", retry),
    code === "no_reply" && otherNodeLinks(),
    code === "cursor_expired" && button("Start from the first page", retry),
    code === "forbidden" && button("Use another token", () => askForToken("").then(retry)),
    code?.startsWith("ring_") &&
      view === "look" &&
      !terms.stale &&
      button("Accept a stale answer", acceptStale),
    status === 503 && view !== "ring" && el("a", { href: address("ring") }, "See the ring"),
  ];
}
