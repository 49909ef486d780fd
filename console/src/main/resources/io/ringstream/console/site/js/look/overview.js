// The shape of the whole graph: where an investigation starts when it has no name to go on.
import { ask } from "../api.js";
import { el } from "../dom.js";
import { bar, entity, figure, note, panel, stamp, table } from "../parts.js";
import { may } from "../permissions.js";
import { count, number, percent } from "../text.js";
import { answered } from "./answered.js";
import { muteLink } from "./links.js";
import { welcome } from "./welcome.js";

const ROWS = 16;

export function overview(freshness) {
  const section = (title, question, terms, describe) =>
    answered(title, async () => {
      const answer = await ask(question, { ...terms, ...freshness });
      return panel(title, stamp(answer), describe(answer));
    });
  const details = el(
    "div.columns.overview",
    {},
    section("Largest groups", "groups", { limit: ROWS }, largest),
    section("Busiest entities", "hubs", { limit: ROWS }, busiest),
    section("Groups by size", "histogram", {}, sizes),
  );
  const totals = answered("The graph", async () => {
    const answer = await ask("summary", freshness);
    if (answer.links > 0 || answer.stale || answer.view || !may("send"))
      return panel("The graph", stamp(answer), summary(answer));
    details.remove();
    return welcome();
  });
  return [totals, details];
}

function summary({ links, entities, groups, largest }) {
  return el(
    "dl.figures",
    {},
    figure("Links", number(links)),
    figure("Entities", number(entities)),
    figure("Groups", number(groups)),
    figure("Largest group", [
      number(largest),
      entities > 0 && el("small", {}, `${percent(largest / entities)} of all entities`),
    ]),
  );
}

function largest({ groups, truncated }) {
  const columns = [
    ["A member", (group) => entity(group.member)],
    ...measure("Members", groups, (group) => group.size),
  ];
  return [
    groups.length > 0
      ? table(columns, groups)
      : note("None yet. ", el("code", {}, "ringstream send"), " brings links in."),
    truncated && note("Time ran out, so the list may be short. What it has is right."),
  ];
}

function busiest({ hubs, approximate, sampled_links }) {
  const columns = [
    ["Entity", (hub) => entity(hub.entity)],
    ...measure("Neighbours", hubs, (hub) => hub.neighbors),
    ["Links", (hub) => number(hub.links), "number"],
    ["", (hub) => muteLink(hub.entity), "number"],
  ];
  return [
    hubs.length > 0 ? table(columns, hubs) : note("None yet."),
    approximate &&
      note(`These are estimates, from ${count(sampled_links, "link")}. An entity may be missing.`),
  ];
}

function sizes({ buckets }) {
  const range = ({ min_size, max_size }) =>
    min_size === max_size ? min_size : `${number(min_size)}–${number(max_size)}`;
  const columns = [
    ["Members", range, "number"],
    ...measure("Groups", buckets, (bucket) => bucket.groups),
  ];
  const smallest = buckets.findIndex((bucket) => bucket.groups > 0);
  return smallest >= 0 ? table(columns, buckets.slice(smallest)) : note("None yet.");
}

/** Two columns: a bar against the greatest, and the number. */
function measure(title, rows, value) {
  const greatest = Math.max(1, ...rows.map(value));
  return [
    ["", (row) => bar(value(row) / greatest), "measure"],
    [title, (row) => number(value(row)), "number"],
  ];
}
