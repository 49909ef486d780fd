// Holds: the predicates whose links no cut may drop. Only an admin sets or lifts one.
import { call, poll, readRevision } from "../api.js";
import { removalButton, sendFromForm } from "../changes.js";
import { el, fill, patch } from "../dom.js";
import { keepDraft } from "../drafts.js";
import { NAMES_HAVE_PREFIXES } from "../orders/form.js";
import { bar, button, confirm, idField, note, panel, table } from "../parts.js";
import { may } from "../permissions.js";
import { predicateFault } from "../predicate-fault.js";
import { explain } from "../refusal.js";
import { readAndCorrect, statement } from "../statements.js";
import { count, disarm, legible, number, percent, time, typedPredicate } from "../text.js";

const PERIOD_MILLIS = 1000;
const EXAMPLES = {
  "The last 30 days": 'time >= now - duration("720h") || received >= now - duration("720h")',
  "An incident": '"incident-7" in tags',
  "One entity": '"host:10.1.2.3" in [src, dst]',
};

export function holdsView(terms, signal) {
  const list = el("div", {}, note("Asking…"));
  const form = holdForm(terms);
  poll(PERIOD_MILLIS, signal, async () => {
    const read = readAndCorrect(form, () => call("GET", "holds"));
    patch(list, await read.then(({ holds }) => holdsTable(holds), explain));
  });
  const remark = !may("administer") && el("span.stamp", {}, "only an admin sets or lifts one");
  const holds = panel("Holds", remark, list);
  return el("div.columns.orders", {}, may("administer") && form, holds);
}

function holdsTable(holds) {
  const rows = Object.entries(holds).map(([id, hold]) => ({ id, ...hold }));
  if (rows.length === 0) return note("No hold is in force, so a cut may delete any link.");
  const columns = [
    [
      "Hold",
      (hold) => [
        el("strong", {}, hold.id),
        el("pre", {}, legible(hold.keep)),
        hold.warning && el("p.warning", {}, disarm(hold.warning)),
      ],
    ],
    ["Set by", (hold) => disarm(hold.set_by), "tight"],
    ["Set at (UTC)", (hold) => time(hold.set_at), "tight"],
    ["", (hold) => may("administer") && liftButton(hold), "number"],
  ];
  return table(columns, rows, (hold) => ({ "data-hold": hold.id }));
}

function liftButton(hold) {
  const identify = (it) => it && `${it.set_at} ${it.keep}`;
  const removal = {
    path: `holds/${hold.id}`,
    seen: identify(hold),
    current: async () => identify((await call("GET", "holds")).holds[hold.id]),
    agreed: () =>
      confirm(
        `Lift the hold ${hold.id}?`,
        "Cuts that are ordered from now on, by a policy too, may delete its links for good.",
        "Lift it",
        el("pre", {}, legible(hold.keep)),
      ),
  };
  return removalButton("Lift", removal, { "aria-label": `Lift hold ${hold.id}` });
}

function holdForm(terms) {
  const result = el("div.result", { "aria-live": "polite" });
  const keep = el(
    "textarea",
    { name: "keep", rows: 6, required: true, spellcheck: "false" },
    legible(terms.keep ?? ""),
  );
  const id = idField(terms.id, { required: true });
  const use = (predicate) => () => {
    keep.value = predicate;
    keep.dispatchEvent(new Event("input", { bubbles: true }));
    keep.focus();
  };
  const draft = () => ({ id: id.value, keep: typedPredicate(keep.value) });
  const onsubmit = async (event) => {
    event.preventDefault();
    const hold = draft();
    fill(result, el("p.hint", {}, "Counting…"));
    const outcome = await preview(hold, result).catch((refusal) => [
      predicateFault(hold.keep, refusal),
      explain(refusal, () => form.requestSubmit()),
    ]);
    // The form may have changed meanwhile, and a preview must never stand for another hold.
    if (JSON.stringify(hold) === JSON.stringify(draft())) fill(result, outcome);
  };
  const form = el(
    "form.order",
    { onsubmit, oninput: () => fill(result) },
    el(
      "p.meaning",
      {},
      "Every cut spares the links that a hold is true of, whoever orders it. Setting a hold cancels each cut that has not taken effect yet.",
    ),
    el("label", {}, "Which links to keep", keep),
    el(
      "div.examples",
      {},
      Object.entries(EXAMPLES).map(([title, predicate]) => button(title, use(predicate))),
    ),
    el("label", {}, "Id of the hold", id),
    el(
      "div.actions",
      {},
      el("button.primary", { id: "preview" }, "Preview"),
      el("span.hint", {}, "Counts the links, and changes nothing."),
    ),
    result,
  );
  keepDraft(form);
  return panel("New hold", null, form);
}

/** A dry run of the same predicate counts apart the links that other holds keep already. */
async function preview(hold, result) {
  const revision = await readRevision(`holds/${hold.id}`);
  const [run, { holds }] = await Promise.all([
    call("POST", "dry-runs", { drop: hold.keep }),
    call("GET", "holds"),
  ]);
  const all = run.would_drop + run.would_keep;
  // A hold may be urgent, so it does not wait for an exact count.
  const matched = run.exact ? run.would_drop + run.held : run.would_drop_at_least;
  const share = all && matched / all;
  const replaces = Object.hasOwn(holds, hold.id);
  const send = revision.change("PUT", { keep: hold.keep });
  const subject = () => [el("p", {}, `The hold ${hold.id}:`), el("pre", {}, hold.keep)];
  const set = () => sendFromForm(result, subject, async () => receipt(hold, await send()));
  return statement(
    (now) =>
      now.holds[hold.id]?.keep !== holds[hold.id]?.keep &&
      `The hold ${hold.id} has been set or lifted since the preview. Preview it again.`,
    el(
      "p",
      {},
      "Keeps ",
      el("strong", {}, `${run.exact ? "" : "at least "}${count(matched, "link")}`),
      ` of ${number(all)} (${percent(share)})`,
    ),
    bar(share, "good"),
    matched === 0 &&
      el(
        "p.warning",
        {},
        `It matches no ${run.exact ? "stored link" : "link that was read"}, so check its spelling. `,
        `${NAMES_HAVE_PREFIXES} It would still keep links that match later.`,
      ),
    !run.exact && el("p.hint", {}, `Only ${percent(run.progress)} of the store was read.`),
    replaces &&
      el("div.warning", {}, "It replaces this hold:", el("pre", {}, legible(holds[hold.id].keep))),
    el(
      "div.actions",
      {},
      button(replaces ? "Replace the hold" : "Set the hold", set, { id: "give", class: "primary" }),
    ),
  );
}

function receipt(hold, { cancelled }) {
  return statement(
    ({ holds }) =>
      holds[hold.id]?.keep !== hold.keep &&
      `${hold.id} has been ${Object.hasOwn(holds, hold.id) ? "replaced" : "lifted"}.`,
    el("p", {}, el("strong", {}, hold.id), " is in force."),
    cancelled.length > 0 &&
      el(
        "p.warning",
        {},
        `It cancelled ${count(cancelled.length, "cut")}: ${cancelled.join(", ")}.`,
      ),
  );
}
