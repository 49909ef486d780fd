// The groups that have merged lately, live, from the feed of changes.
import { address, go } from "../address.js";
import { call, poll } from "../api.js";
import { el, patch } from "../dom.js";
import { viewPicker } from "../look/views.js";
import { name, note, panel, table } from "../parts.js";
import { explain } from "../refusal.js";
import { count, disarm, number, time } from "../text.js";

/**
 * @typedef {{src: string, dst: string, time: string, kind: string}} Link
 * @typedef {{size: number, was: {size: number}[], added: number, links: Link[]}} Group
 * @typedef {{from: number, to: number, gap?: keyof typeof GAPS, omitted?: number, groups?: Group[]}} Step
 * @typedef {{to: number, group?: Group, remark?: string}} Row
 */

const PERIOD_MILLIS = 700;
const MOST_ROWS = 100;
const SHOWN_SIZES = 5;

/** A busy cluster gives about this many watermarks in a minute. */
const USUAL_SPAN = 3000;

const GAPS = {
  start: "The feed begins here.",
  cut: "A cut took effect, and replaced all earlier changes.",
  mute: "A mute was set or lifted, so the changes just before are unknown.",
  tagging: "A tagging took effect, so the changes just before are unknown.",
  refresh: "The view was refreshed, so the changes just before are unknown.",
  rebuild: "The forest was built again, so the changes just before are unknown.",
  overflow: "More changed than could be noted, so the changes just before are unknown.",
  expired: "Earlier changes have made room for newer ones.",
};

/**
 * @param {Record<string, string>} terms
 * @param {AbortSignal} signal
 */
export function mergesView(terms, signal) {
  const body = el("div", {}, panel("Merges", null, note("Asking…")));
  const span = Number(terms.span) >= 1 ? Math.floor(Number(terms.span)) : USUAL_SPAN;
  const scope = new URLSearchParams(terms.view ? { view: terms.view } : {});
  /** @type {Row[]} */
  let rows = [];
  /** @type {number | undefined} */
  let start;
  let after = 0;

  async function readOn() {
    if (start === undefined) {
      start = after = Math.max(0, (await call("GET", "status", undefined)).watermark - span);
    }
    for (let isBehind = true; isBehind && !signal.aborted;) {
      /** @type {{watermark: number, steps: Step[]}} */
      const page = await call("GET", `changes?after=${after}&${scope}`, undefined);
      for (const step of page.steps) {
        // Such a gap may stand for a cut, which may have dropped the links that are shown.
        const earlier = step.gap && step.from === 0 ? [] : rows;
        rows = [...rowsOf(step, Boolean(terms.growth)), ...earlier].slice(0, MOST_ROWS);
      }
      after = page.watermark;
      isBehind = page.steps.length > 1;
    }
    const hasOlder = start > 0 && rows.length < MOST_ROWS;
    return mergesPanel(
      rows,
      terms.view,
      hasOlder && address("merges", { ...terms, span: 10 * span }),
    );
  }

  poll(PERIOD_MILLIS, signal, async () =>
    patch(body, await readOn().catch((refusal) => panel("Merges", null, explain(refusal)))),
  );
  const growth = el("input", {
    type: "checkbox",
    name: "growth",
    checked: Boolean(terms.growth),
    onchange: () => go(address("merges", { ...terms, growth: !terms.growth })),
  });
  return el(
    "div.stack",
    {},
    el(
      "div.filter",
      {},
      viewPicker(terms.view),
      el("label.check", {}, growth, "New and growing groups too"),
    ),
    body,
  );
}

/**
 * @param {Step} step
 * @param {boolean} withGrowth
 * @returns {Row[]}
 */
function rowsOf({ to, gap, omitted, groups = [] }, withGrowth) {
  if (gap) return [{ to, remark: GAPS[gap] }];
  /** @type {Row[]} */
  const rows = groups
    .filter((it) => withGrowth || it.was.length > 1)
    .map((group) => ({ to, group }));
  const remark = `${count(omitted ?? 0, "changed group")} did not fit into this step.`;
  return omitted ? [{ to, remark }, ...rows] : rows;
}

/**
 * @param {Row[]} rows
 * @param {string | undefined} view
 * @param {string | false} older an address that looks further back
 */
function mergesPanel(rows, view, older) {
  /** @type {[string, (row: Row) => unknown, string?][]} */
  const columns = [
    ["Watermark", (row) => number(row.to), "number"],
    ["Members", ({ group }) => group && number(group.size), "number"],
    ["Made of", ({ group, remark }) => (group ? partsOf(group) : el("span.hint", {}, remark))],
    ["Some of its new links", ({ group }) => group?.links.map((link) => linkOf(link, view))],
  ];
  return panel(
    "Merges",
    el("span.stamp", {}, `The newest first, and ${MOST_ROWS} at most`),
    rows.length > 0 ? table(columns, rows) : note("No groups have merged lately."),
    older &&
      el("footer", {}, el("span"), el("a", { id: "next-page", href: older }, "Look further back")),
  );
}

/** @param {Group} group */
function partsOf({ was, added }) {
  const others = was.length - SHOWN_SIZES;
  return [
    ...was.slice(0, SHOWN_SIZES).map((earlier) => number(earlier.size)),
    others > 0 && count(others, "smaller group"),
    added > 0 && `${number(added)} new`,
  ]
    .filter(Boolean)
    .join(" + ");
}

/**
 * @param {Link} link
 * @param {string | undefined} view
 */
function linkOf({ src, dst, time: at, kind }, view) {
  /** @param {string} a */
  const end = (a) => el("a.entity", { href: address("look", { a, view }) }, name(a));
  const facts = [`${time(at)} UTC`, disarm(kind)].filter(Boolean).join(" · ");
  return el("div", {}, end(src), " → ", end(dst), " ", el("span.hint", {}, facts));
}
