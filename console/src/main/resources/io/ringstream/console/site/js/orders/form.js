// Where an order is written, previewed and given. A cut cannot be given unseen.
import { address } from "../address.js";
import { call, readRevision } from "../api.js";
import { sendFromForm } from "../changes.js";
import { el, fill } from "../dom.js";
import { keepDraft } from "../drafts.js";
import { countExactly } from "../dry-run.js";
import { badge, bar, button, idField, panel } from "../parts.js";
import { may, tagPrefix } from "../permissions.js";
import { predicateFault } from "../predicate-fault.js";
import { explain } from "../refusal.js";
import { statement } from "../statements.js";
import { count, disarm, legible, number, percent, rearm, typedPredicate } from "../text.js";
import { confirmCut } from "./confirm-cut.js";
import { isOnALink, unusedTagWarnings } from "./unused-tags.js";

export const NAMES_HAVE_PREFIXES = "Names have a prefix, as in host:10.1.2.3.";

const KINDS = {
  cut: {
    title: "Cut",
    meaning:
      "Deletes the matching links saved so far, all at once and for good. Links that arrive later are not touched.",
    body: ({ where, limit, run }) => ({
      drop: where,
      max_dropped: limit,
      dry_run_cursor: run.cursor,
    }),
  },
  mute: {
    title: "Mute",
    meaning:
      "Keeps matching links, past and future, out of the groups for everyone. They stay stored, and lifting the mute brings them back.",
    body: ({ where }) => ({ where }),
  },
  tagging: {
    title: "Tagging",
    meaning:
      "Adds a tag to the matching links saved so far. A cut or a hold that spares the tag keeps them, even from a cut that is under way.",
    body: ({ where, tag }) => ({ where, tag }),
  },
};

const EXAMPLES = {
  "Older than 30 days": 'time < now - duration("720h")',
  "…unless tagged": 'time < now - duration("720h") && !("incident-7" in tags)',
  "One entity": '"host:10.1.2.3" in [src, dst]',
  "One sensor": 'sensor == "s-17"',
};

/** The permission that it takes to order or cancel a job of that kind. */
export function permissionFor(kind) {
  return kind === "tagging" ? "tag" : kind;
}

function allowedKinds() {
  return Object.keys(KINDS).filter((kind) => may(permissionFor(kind)));
}

/** Null if the caller may order no job. */
export function orderForm(terms) {
  if (allowedKinds().length === 0) return null;
  const result = el("div.result", { "aria-live": "polite" });
  const form = el("form.order", {}, fields(terms), result);
  const { kind, where, tag, id } = form.elements;
  const first = allowedKinds().includes(terms.kind) ? terms.kind : allowedKinds()[0];
  form.querySelector(`[name=kind][value=${first}]`).checked = true;
  keepDraft(form);

  const draft = () => ({
    kind: kind.value,
    where: typedPredicate(where.value),
    tag: rearm(tag.value.trim()),
    id: id.value || id.placeholder,
  });
  const renewId = () => {
    id.placeholder = `${kind.value}-${new Date().toISOString().slice(0, 23).replace(/[-:]/g, "")}`;
  };
  const arrange = () => {
    form.querySelector(".meaning").textContent = KINDS[kind.value].meaning;
    tag.disabled = tag.parentNode.hidden = kind.value !== "tagging";
    renewId();
    fill(result);
  };
  form.addEventListener("input", () => {
    arrange();
    history.replaceState(null, "", address("orders", { ...draft(), id: id.value }));
  });
  const showPreview = async (warning) => {
    const order = draft();
    fill(result, el("p.hint", {}, "Counting…"));
    const outcome = await preview(order, { result, renewId, showPreview }).catch((refusal) => [
      predicateFault(order.where, refusal),
      explain(refusal, () => form.requestSubmit()),
    ]);
    // The form may have changed meanwhile, and a preview must never stand for another order.
    if (JSON.stringify(order) !== JSON.stringify(draft())) return;
    fill(result, warning, outcome);
    result.scrollIntoView({ block: "nearest" });
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    showPreview();
  });
  where.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) form.requestSubmit();
  });
  arrange();
  return panel("New job", null, form);
}

function fields(terms) {
  const plain = { spellcheck: "false", autocomplete: "off" };
  const where = el(
    "textarea",
    { name: "where", rows: 6, required: true, ...plain },
    legible(terms.where ?? ""),
  );
  const use = (predicate) => () => {
    where.value = predicate;
    where.dispatchEvent(new Event("input", { bubbles: true }));
    where.focus();
  };
  const choice = (value) =>
    el("label", {}, el("input", { type: "radio", name: "kind", value }), KINDS[value].title);
  return [
    el(
      "div.choices",
      { role: "radiogroup", "aria-label": "Kind" },
      allowedKinds().map(choice),
    ),
    el("p.meaning"),
    el("label", {}, "Which links", where),
    el(
      "p.hint",
      {},
      "CEL over ",
      el("code", {}, "time now src dst sensor tags kind sender received"),
      ". To start from:",
    ),
    el(
      "div.examples",
      {},
      Object.entries(EXAMPLES).map(([title, predicate]) => button(title, use(predicate))),
    ),
    el(
      "label",
      {},
      tagPrefix() ? `Tag to add, which must begin with ${disarm(tagPrefix())}` : "Tag to add",
      el("input", {
        name: "tag",
        required: true,
        value: disarm(terms.tag ?? tagPrefix()),
        ...plain,
      }),
    ),
    el("label", {}, "Id of the job", idField(terms.id)),
    el(
      "div.actions",
      {},
      el("button.primary", { id: "preview" }, "Preview"),
      el("span.hint", {}, "Counts the links, and changes nothing."),
    ),
  ];
}

/** `form` has the element `result`, and the functions `renewId` and `showPreview`. */
async function preview(order, form) {
  if (order.kind === "tagging" && (await isListOfTags(order.tag, form.result.firstChild)))
    return el(
      "p.warning",
      {},
      "No stored link has this tag, and it looks like several. Give each tag by itself.",
    );
  const isCut = order.kind === "cut";
  const hint = form.result.firstChild;
  const warnings = isCut ? await unusedTagWarnings(order.where, hint) : [];
  const asked = new Date().toISOString();
  const [run, revision] = await Promise.all([
    countExactly({ drop: order.where }, hint),
    readRevision(`${order.kind}s/${order.id}`),
  ]);
  const all = run.would_drop + run.would_keep;
  // Holds save links from a cut only. A mute or a tagging reaches them too.
  const reached = run.would_drop + (isCut ? 0 : run.held);
  const share = all && reached / all;
  const links = count(reached, "link");
  const give = () => (isCut ? placeCut : place)({ ...order, run, revision }, form);
  const hasHeld = isCut && run.held > 0;
  const holds = hasHeld ? Object.values((await call("GET", "holds")).holds) : [];
  const verb = { cut: "Delete", mute: "Mute", tagging: "Tag" }[order.kind];
  return el(
    "div.preview",
    {},
    el(
      "p",
      {},
      hasHeld ? "Drops " : "Matches ",
      el("strong", {}, links),
      ` of ${number(all)} (${percent(share)})`,
    ),
    bar(share, isCut ? "bad" : "busy"),
    warnings,
    hasHeld && el("p", {}, `Holds save ${count(run.held, "other matching link")}.`),
    holds.map((hold) => hold.warning && el("p.warning", {}, disarm(hold.warning))),
    reached + run.held === 0 && el("p", {}, badge("bad", "No match"), " ", NAMES_HAVE_PREFIXES),
    el(
      "p.hint",
      {},
      `Counted as of ${asked.slice(11, 19)}Z. More may match by the time it is ordered.`,
    ),
    hasHeld && reached === 0
      ? el("p", {}, "There is nothing to delete, because every matching link is held.")
      : el(
          "div.actions",
          {},
          button(`${verb} ${links}${isCut ? "…" : ""}`, give, {
            id: "give",
            class: isCut ? "danger" : "primary",
          }),
        ),
  );
}

/**
 * A tag may hold a comma, so only a stored link can show that "a,b" is one tag.
 * @param {string} tag
 * @param {Element} hint
 * @returns {Promise<boolean>}
 */
async function isListOfTags(tag, hint) {
  return /[,;|]/.test(tag.slice(tagPrefix().length)) && !(await isOnALink(tag, hint));
}

async function placeCut(order, form) {
  const previewed = form.result.querySelector(".preview");
  const hint = el("p.hint", {}, "Nothing is ordered yet.");
  fill(form.result, hint);
  try {
    const limit = await confirmCut(order.where, order.run, hint);
    if (limit !== null) return await place({ ...order, limit }, form);
    if (hint.isConnected) fill(form.result, previewed);
    form.result.querySelector("#give")?.focus();
  } catch (refusal) {
    if (await previewAgainIfOutdated(refusal, order, form, hint)) return;
    const retry = () => form.showPreview();
    if (hint.isConnected) fill(form.result, explain(refusal, retry));
  }
}

/** A retry keeps the order's id. Once it is placed, the form's next order needs another. */
async function place(order, form) {
  const send = order.revision.change("PUT", KINDS[order.kind].body(order));
  const subject = () => [el("p", {}, `The ${order.kind} ${order.id}:`), el("pre", {}, order.where)];
  await sendFromForm(form.result, subject, async () => {
    const waiting = form.result.firstChild;
    try {
      const placed = await send();
      if (waiting.isConnected) form.renewId();
      return receipt(placed, placed.scope > order.run.watermark);
    } catch (refusal) {
      if (await previewAgainIfOutdated(refusal, order, form, waiting)) return null;
      throw refusal;
    }
  });
  if (document.activeElement === document.body) form.result.querySelector("a, button")?.focus();
}

/**
 * A taken id is a conflict too, but only a change of the holds also makes the count conflict.
 * `waiting` has left the page if the form has been edited.
 */
async function previewAgainIfOutdated(refusal, order, form, waiting) {
  const isConflict = (failure) => failure.problem?.code === "conflict";
  const recount = { drop: order.where, cursor: order.run.cursor };
  const haveHoldsChanged =
    order.kind === "cut" &&
    isConflict(refusal) &&
    (await call("POST", "dry-runs", recount).then(() => false, isConflict));
  if (!haveHoldsChanged || !waiting.isConnected) return false;
  const words = "The holds have changed, so nothing was ordered. This is a new preview.";
  await form.showPreview(el("p.warning", {}, words));
  return true;
}

function receipt(placed, isNew) {
  const correction = (jobs) => {
    const newest = jobs.find((job) => job.path === `${placed.kind}s/${placed.id}`);
    if (!isNew || !newest) return false;
    if (newest.kind === "unmute") return newest.state === "done" && `${placed.id} has been lifted.`;
    if (newest.state === "failed") return `${placed.id} has failed. ${disarm(newest.reason ?? "")}`;
    return newest.state === "cancelled" && `${placed.id} has been cancelled.`;
  };
  return statement(
    correction,
    el(
      "p",
      {},
      el("strong", {}, placed.id),
      isNew
        ? ` is ordered, with scope ${number(placed.scope)}.`
        : " was ordered before, so nothing new has been. Choose another id to order it again.",
    ),
    el(
      "p.hint",
      {},
      "Follow it in the list, or ",
      el("a", { href: address("ring") }, "watch the ring"),
      ".",
    ),
  );
}
