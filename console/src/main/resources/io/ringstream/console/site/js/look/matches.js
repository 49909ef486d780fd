// Tables of entities and their groups: the results of a search, or a pasted list of indicators.
import { address, lookAt } from "../address.js";
import { call, lookup } from "../api.js";
import { el } from "../dom.js";
import { csvButton } from "../exports.js";
import { badge, entity, name, note, panel, stamp, table } from "../parts.js";
import { count, number, rearm } from "../text.js";
import { answered } from "./answered.js";
import { investigate } from "./listing.js";

const MOST_MATCHES = 1000;

/** Each may be asked about in four spellings, and a lookup takes 10,000 names. */
const MOST_INDICATORS = 2500;
const MOST_NAME_BYTES = 512;

export function matches(q, freshness) {
  return answered("Search", () => matchesPanel(q, freshness));
}

/** `instead` may give something else to show, once it has seen the names that were found. */
export async function matchesPanel(q, freshness, instead = () => null) {
  const found = await investigate("search", { q, limit: MOST_MATCHES, ...freshness });
  const other = instead(found.entities);
  if (other) return other;
  const groups = found.entities.length > 0 ? await lookup(found.entities, freshness) : found;
  const rows = groups.entities;
  return panel(
    `${found.complete ? "" : "At least "}${count(rows.length, "matching entity")}`,
    stamp(found),
    rows.length > 0
      ? table([["Entity", (row) => entity(row.entity)], ...groupColumns(rows)], rows)
      : note("No entity matches ", name(q), "."),
    !found.complete && note("Narrow the search to see the others."),
  );
}

export function indicators(text, freshness) {
  return answered("Indicators", async () => {
    const pasted = [...new Set(text.split("\n").map((line) => rearm(line.trim())))].filter(
      (line) => line && !line.startsWith("#"),
    );
    const checked = pasted.slice(0, MOST_INDICATORS);
    const asked = [...new Set(checked.flatMap(spellings))];
    if (asked.length === 0) return panel("Indicators", null, note("The list has no names."));
    const answer = await lookup(asked, freshness);
    const known = new Map(answer.entities.filter((it) => it.group).map((it) => [it.entity, it]));
    const rows = checked
      .flatMap((indicator) => {
        const hits = spellings(indicator).filter((spelling) => known.has(spelling));
        return hits.length > 0
          ? hits.map((hit) => ({ indicator, ...known.get(hit) }))
          : { indicator, entity: spellings(indicator)[0] ?? "", group: null, size: 0 };
      })
      .sort((a, b) => b.size - a.size || (a.group ?? "").localeCompare(b.group ?? ""));
    const seen = new Set(rows.filter((row) => row.group).map((row) => row.indicator)).size;
    return panel(
      `${number(seen)} of ${count(checked.length, "indicator")} known`,
      el("span.stamp", {}, indicatorActions(rows), stamp(answer)),
      checked.length < pasted.length &&
        el(
          "p.warning",
          {},
          `Only the first ${number(checked.length)} of ${number(pasted.length)} were checked. Paste the others next.`,
        ),
      table(
        [
          ["Indicator", (row) => name(row.indicator)],
          ["", (row) => (row.group ? badge("warn", "known") : badge("plain", "not seen"))],
          ["Entity", (row) => row.group && entity(row.entity)],
          ...groupColumns(rows),
        ],
        rows,
      ),
    );
  });
}

/**
 * The entity that a bare address, domain or URL stands for, if exactly one is known. Otherwise it
 * is the text itself. A name with a prefix is always taken as it is.
 */
export async function entityMeant(text) {
  if (/^(host|domain|account):/.test(text)) return text;
  const question = { entities: spellings(text) };
  const found = await call("POST", "lookup?allow_stale=true", question, 1).catch(() => null);
  const known = found?.entities.filter((it) => it.group) ?? [];
  return known.length === 1 ? known[0].entity : text;
}

function indicatorActions(rows) {
  const cells = (row) => [row.indicator, row.entity, row.group ?? "", String(row.size)];
  const names = rows.map((row) => row.entity).join("\n");
  return el(
    "span.actions",
    {},
    el(
      "a.button.quiet",
      { id: "watch-these", href: address("watches", { a: names }) },
      "Watch these…",
    ),
    csvButton("indicators.csv", () => [
      ["indicator", "entity", "group", "size"],
      ...rows.map(cells),
    ]),
  );
}

function groupColumns(rows) {
  const firstOf = new Map(rows.toReversed().map((row) => [row.group, row.entity]));
  const path = (row) =>
    row.group &&
    firstOf.get(row.group) !== row.entity &&
    el(
      "a.quiet",
      {
        href: lookAt(firstOf.get(row.group), row.entity),
        title: "From the first of its group in this table",
      },
      "path",
    );
  return [
    [
      "Group",
      (row) => row.group && el("code", { title: row.group }, row.group.slice(0, 8)),
      "tight",
    ],
    ["Members", (row) => row.group && number(row.size), "number"],
    ["", path, "number"],
  ];
}

/** The names that an indicator may stand for, the likeliest first. Feeds defang them, as in a[.]b. */
function spellings(indicator) {
  const bare = indicator
    .replace(/[[(]\.[\])]/g, ".")
    .replace(/^h(?:tt|xx)ps?\[?:\]?\/\/([^/:?#]+).*/i, "$1");
  const isAddress = /^[\d.]+$|^[\da-f]*:[\da-f]*:[\da-f:.]*$/i.test(bare);
  const lower = bare.toLowerCase();
  const likeliest = isAddress ? "host" : bare.includes("@") ? "account" : "domain";
  const names = /^(host|domain|account):/.test(bare)
    ? [bare, lower, indicator]
    : [likeliest, "host", "domain", "account"].map((kind) => `${kind}:${lower}`).concat(indicator);
  return [...new Set(names)].filter((it) => new TextEncoder().encode(it).length <= MOST_NAME_BYTES);
}
