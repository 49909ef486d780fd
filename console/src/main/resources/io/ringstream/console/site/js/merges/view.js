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
 * @typedef {{to: number, index: number, group?: Group, remark?: string}} Row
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
  const readOn = reader(terms, signal);
  poll(PERIOD_MILLIS, signal, async () =>
    patch(body, await readOn().catch((refusal) => panel("Merges", null, explain(refusal)))),
  );
  const growth = el("input", {
    type: "checkbox",
    name: "growth",
    checked: Boolean(terms.growth),
    onchange: () => go(address("merges", { view: terms.view, growth: !terms.growth })),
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
 * A page begins with the newest row, or after the first `skip` rows of the step that ends at `until`.
 * @param {Record<string, string>} terms
 * @param {AbortSignal} signal
 * @returns {() => Promise<Element>} reads what is new, and gives the panel
 */
function reader(terms, signal) {
  /** @param {string} term */
  const whole = (term) => (Number(terms[term]) >= 1 ? Math.floor(Number(terms[term])) : 0);
  const [until, skip] = [whole("until") || Infinity, whole("skip")];
  const scope = new URLSearchParams(terms.view ? { view: terms.view } : {});
  let span = whole("span") || USUAL_SPAN;
  /** @type {Row[]} */
  let rows = [];
  /** @type {number | undefined} */
  let start;
  let after = 0;
  let hasOlder = false;

  /** @param {Step} step */
  function take(step) {
    // Such a gap may stand for a cut, which may have dropped the links that are shown.
    const isFirst = Boolean(step.gap) && step.from === 0;
    const own = rowsOf(step, Boolean(terms.growth)).filter(
      ({ to, index }) => isFirst || to < until || (to === until && index >= skip),
    );
    hasOlder &&= !isFirst;
    // One row more than is shown says where the next page begins.
    rows = [...own, ...(isFirst ? [] : rows)].slice(0, MOST_ROWS + 1);
  }

  /** @returns {Promise<Element>} */
  async function readOn() {
    if (start === undefined) {
      const newest = (await call("GET", "status", undefined)).watermark;
      start = after = Math.max(0, Math.min(newest, until) - span);
      hasOlder = start > 0;
    }
    for (let isBehind = true; isBehind && !signal.aborted;) {
      /** @type {{watermark: number, steps: Step[]}} */
      const page = await call("GET", `changes?after=${after}&${scope}`, undefined);
      page.steps.forEach(take);
      after = page.watermark;
      isBehind = page.steps.length > 1;
    }
    // An empty page would say that nothing has merged.
    if (rows.length === 0 && hasOlder && !signal.aborted) {
      [span, start] = [10 * span, undefined];
      return readOn();
    }
    const next = rows.at(MOST_ROWS);
    const older = next ? { until: next.to, skip: next.index } : hasOlder && { span: 10 * span };
    return mergesPanel(
      rows.slice(0, MOST_ROWS),
      terms.view,
      older && address("merges", { ...terms, ...older }),
    );
  }
  return readOn;
}

/**
 * @param {Step} step
 * @param {boolean} withGrowth
 * @returns {Row[]}
 */
function rowsOf({ to, gap, omitted, groups = [] }, withGrowth) {
  if (gap) return [{ to, index: 0, remark: GAPS[gap] }];
  const rows = groups.filter((it) => withGrowth || it.was.length > 1).map((group) => ({ group }));
  const remark = `${count(omitted ?? 0, "changed group")} did not fit into this step.`;
  return (omitted ? [{ remark }, ...rows] : rows).map((row, index) => ({ ...row, to, index }));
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
    el("span.stamp", {}, `The newest first, and ${MOST_ROWS} on a page`),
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
