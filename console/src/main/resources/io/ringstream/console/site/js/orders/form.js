// Where an order is written, previewed and given. A cut cannot be given unseen.
import { address } from "../address.js";
import { call } from "../api.js";
import { el, fill } from "../dom.js";
import { countExactly } from "../dry-run.js";
import { badge, bar, button, idField, panel } from "../parts.js";
import { explain } from "../refusal.js";
import { count, disarm, legible, number, percent, rearm, typedPredicate } from "../text.js";

export const NAMES_HAVE_PREFIXES = "Names have a prefix, as in host:10.1.2.3.";

const KINDS = {
  cut: {
    title: "Cut",
    meaning:
      "Deletes the matching links saved so far, all at once and for good. Links that arrive later are not touched.",
    body: ({ where, limit }) => ({ drop: where, max_dropped: limit }),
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
      "Adds a tag to the matching links saved so far. Every later cut sees it, so a tag can keep evidence.",
    body: ({ where, tag }) => ({ where, tag }),
  },
};

const EXAMPLES = {
  "Older than 30 days": 'time < now - duration("720h")',
  "…unless tagged": 'time < now - duration("720h") && !("incident-7" in tags)',
  "One entity": '"host:10.1.2.3" in [src, dst]',
  "One sensor": 'sensor == "s-17"',
};

export function orderForm(terms) {
  const result = el("div.result", { "aria-live": "polite" });
  const form = el("form.order", {}, fields(terms), result);
  const { kind, where, tag, id } = form.elements;
  kind.value = Object.hasOwn(KINDS, terms.kind) ? terms.kind : "cut";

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
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const order = draft();
    fill(result, el("p.hint", {}, "Counting…"));
    const outcome = await preview(order, result, renewId).catch((refusal) => [
      fault(where, refusal),
      explain(refusal, () => form.requestSubmit()),
    ]);
    // The form may have changed meanwhile, and a preview must never stand for another order.
    if (JSON.stringify(order) === JSON.stringify(draft())) fill(result, outcome);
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
  const choice = ([value, { title }]) =>
    el("label", {}, el("input", { type: "radio", name: "kind", value }), title);
  return [
    el(
      "div.choices",
      { role: "radiogroup", "aria-label": "Kind" },
      Object.entries(KINDS).map(choice),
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
      "Tag to add",
      el("input", { name: "tag", required: true, value: disarm(terms.tag ?? ""), ...plain }),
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

async function preview(order, result, placed) {
  const asked = new Date().toISOString();
  const run = await countExactly({ drop: order.where }, result.firstChild);
  const all = run.would_drop + run.would_keep;
  const isCut = order.kind === "cut";
  // Holds save links from a cut only. A mute or a tagging reaches them too.
  const reached = run.would_drop + (isCut ? 0 : run.held);
  const share = all && reached / all;
  const links = count(reached, "link");
  const limit = run.suggested_max_dropped;
  const counted = { ...order, watermark: run.watermark, cursor: run.cursor };
  const give = () => (isCut ? placeCut : place)(counted, result, placed);
  const hasHeld = isCut && run.held > 0;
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
    hasHeld && el("p", {}, `Holds save ${count(run.held, "other matching link")}.`),
    reached + run.held === 0 && el("p", {}, badge("bad", "No match"), " ", NAMES_HAVE_PREFIXES),
    el(
      "p.hint",
      {},
      `Counted as of ${asked.slice(11, 19)}Z. More may match by the time it is ordered.`,
    ),
    el(
      "div.actions",
      {},
      button(
        `${verb} ${links}${isCut ? "…" : ""}`,
        isCut ? () => confirmCut({ ...order, limit }, links, share, give) : give,
        { id: "give", class: isCut ? "danger" : "primary" },
      ),
    ),
  );
}

function confirmCut(order, links, share, give) {
  const onclose = () => {
    dialog.remove();
    if (dialog.returnValue === "cut") give();
  };
  const dialog = el(
    "dialog",
    { onclose, "aria-label": "Confirm the cut" },
    el(
      "form",
      { method: "dialog" },
      el("h2", {}, `Delete ${links} for good?`),
      el("pre", {}, order.where),
      el(
        "p",
        {},
        `That is ${percent(share)} of all that is stored. A cut can be cancelled while it runs, but not once it is done.`,
      ),
      el("p", {}, `It fails, and drops nothing, if more than ${number(order.limit)} would go.`),
      el("p", {}, "That limit rises with the matching links that arrive until you order the cut."),
      el(
        "div.actions",
        {},
        el("button", { autofocus: true }, "Keep them"),
        el("button.danger", { id: "confirm", value: "cut" }, "Order the cut"),
      ),
    ),
  );
  document.querySelector("main").append(dialog);
  dialog.showModal();
}

/** The limit takes in the matching links that have arrived since the preview. */
async function placeCut(order, result, onPlaced) {
  const hint = el("p.hint", {}, "Counting…");
  fill(result, hint);
  try {
    const run = await countExactly({ drop: order.where, cursor: order.cursor }, hint);
    await place({ ...order, limit: run.suggested_max_dropped }, result, onPlaced);
  } catch (refusal) {
    fill(
      result,
      explain(refusal, () => placeCut(order, result, onPlaced)),
    );
  }
}

/** A retry keeps the order's id. Once it is placed, the form's next order needs another. */
async function place(order, result, onPlaced) {
  try {
    const placed = await call("PUT", `${order.kind}s/${order.id}`, KINDS[order.kind].body(order));
    onPlaced();
    fill(
      result,
      el(
        "div.preview",
        {},
        el(
          "p",
          {},
          el("strong", {}, placed.id),
          placed.scope > order.watermark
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
      ),
    );
  } catch (refusal) {
    fill(
      result,
      explain(refusal, () => place(order, result, onPlaced)),
    );
  }
  result.querySelector("a, button")?.focus();
}

/** The line that the cluster objects to, with the place marked. */
function fault(where, refusal) {
  const { line, column } = refusal.problem ?? {};
  if (!line || !column) return null;
  const chars = [...(typedPredicate(where.value).split("\n")[line - 1] ?? "")];
  return el(
    "pre.fault",
    {},
    chars.slice(0, column - 1),
    el("mark", {}, chars[column - 1] ?? " "),
    chars.slice(column),
  );
}
