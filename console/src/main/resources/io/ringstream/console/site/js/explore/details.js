// The side panel: when the chosen entity was seen, its links over time, its neighbours and reach.
import { lookAt } from "../address.js";
import { ask } from "../api.js";
import { el, fill } from "../dom.js";
import { answered } from "../look/answered.js";
import { NO_FILTER, kindName, toggled, where } from "../look/filter.js";
import { LINKS_READ } from "../look/stored-links.js";
import { badge, button, entity, figure, note, panel, stamp } from "../parts.js";
import { explain } from "../refusal.js";
import { count, number, time } from "../text.js";
import { histogram } from "./histogram.js";
import { neighboursTable } from "./neighbours.js";
import { reachTable } from "./reach.js";

const MOST_KINDS = 8;

/** `work` is the Investigation. `signal` ends when another entity is chosen. */
export function details(work, signal) {
  const chosen = work.state.pick;
  return answered("Entity", async () => {
    const [neighbours, group] = await Promise.all([
      work.neighbours(chosen),
      ask("group", { entity: chosen, ...work.freshness }),
    ]);
    const chart = el("div.chart", {}, note("Reading its links…"));
    charted(work).then(
      (content) => fill(chart, content),
      (refusal) => fill(chart, explain(refusal)),
    );
    return panel(
      "Entity",
      stamp(neighbours.answer),
      el("p.chosen", {}, entity(chosen)),
      facts(neighbours, group, work.state),
      chart,
      tabs(work, {
        Neighbours: () => neighboursTable(work, neighbours),
        Reach: () => reachTable(work, signal),
      }),
    );
  });
}

function facts({ rows, isComplete }, group, { pick, filter }) {
  const seenHow = where(filter).where ? "in the filter" : "seen";
  const extreme = (field, sign) =>
    rows
      .map((row) => row[field])
      .reduce((a, b) => (sign * (Date.parse(b) - Date.parse(a)) > 0 ? b : a));
  const seen = (field, sign, doubt) =>
    rows.length === 0 ? "–" : [time(extreme(field, sign)), !isComplete && el("small", {}, doubt)];
  const links = rows.reduce((sum, row) => sum + row.links, 0);
  const more = !isComplete && el("small", {}, "or more");
  return el(
    "dl.figures.facts",
    {},
    figure(`First ${seenHow} (UTC)`, seen("first", -1, "or earlier")),
    figure(`Last ${seenHow}`, seen("last", 1, "or later")),
    figure("Links", [number(links), more]),
    figure("Group of", el("a", { href: lookAt(pick), title: group.group }, number(group.size))),
  );
}

/**
 * The chart is where the range and the kinds are chosen, so it shows links outside them too. Only
 * if there are too many does it ask for the range alone, or later links could never be charted.
 */
async function charted(work) {
  const { pick, filter } = work.state;
  const { from, to, not } = filter;
  const read = (parts) =>
    work
      .listing("links", { entity: pick, ...where({ ...NO_FILTER, ...parts }) })
      .atLeast(LINKS_READ);
  const all = await read({ not });
  const links = all.isComplete || (from ?? to) === null ? all : await read({ from, to, not });
  const isInRange = (link) =>
    Date.parse(link.time) >= (from ?? -Infinity) && Date.parse(link.time) < (to ?? Infinity);
  const isWanted = (link) => filter.kinds.length === 0 || filter.kinds.includes(link.kind);
  const times = links.rows.filter(isWanted).map((link) => Date.parse(link.time));
  const kinds = [...Map.groupBy(links.rows.filter(isInRange), (link) => link.kind)].sort(
    (a, b) => b[1].length - a[1].length,
  );
  const chip = ([kind, its]) =>
    button(
      [kindName(kind), el("span.hint", {}, ` ${number(its.length)}${links.isComplete ? "" : "+"}`)],
      () => work.changeFilter({ kinds: toggled(filter.kinds, kind) }),
      { class: "chip", "aria-pressed": String(filter.kinds.includes(kind)), "data-kind": kind },
    );
  const rare = kinds.slice(MOST_KINDS);
  return [
    !links.isComplete &&
      el(
        "p.hint",
        {},
        badge("warn", "sample"),
        ` The chart and the kinds cover only ${count(links.rows.length, "link")}, so a gap may not be real. Set a shorter range of time to see all of its links.`,
      ),
    links !== all && el("p.hint", {}, "Only links in your range of time are charted."),
    times.length > 0
      ? histogram(times, filter, (from, to) => work.changeFilter({ from, to }))
      : note(links.isComplete ? "It has no such links." : "The sample has no such links."),
    el("div.kinds", { role: "group", "aria-label": "Kinds" }, kinds.slice(0, MOST_KINDS).map(chip)),
    rare.length > 0 &&
      el(
        "details",
        {},
        el("summary.hint", {}, count(rare.length, "rarer kind")),
        el("div.kinds", {}, rare.map(chip)),
      ),
  ];
}

function tabs(work, views) {
  const body = el("div.tab");
  const choices = Object.keys(views).map((title) =>
    button(title, () => open(title), { class: "quiet", "data-tab": title }),
  );
  const open = (title) => {
    work.tab = title;
    work.updateAddress();
    choices.forEach((it) => it.setAttribute("aria-pressed", String(it.dataset.tab === title)));
    fill(body, views[title]());
  };
  open(work.tab);
  return [el("div.tabs", {}, choices), body];
}
