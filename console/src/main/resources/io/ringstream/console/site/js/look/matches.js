// Tables of entities and their groups: the results of a search, or a pasted list of indicators.
import { address, lookAt } from "../address.js";
import { ask, lookup } from "../api.js";
import { el } from "../dom.js";
import { csvButton } from "../exports.js";
import { badge, entity, name, note, panel, stamp, table } from "../parts.js";
import { count, number } from "../text.js";
import { answered } from "./answered.js";
import { investigate } from "./listing.js";
import { PREFIXED, indicatorsIn, isDomain, isPattern, refang, spellings } from "./spellings.js";

const MOST_MATCHES = 1000;
const OUT_OF_TIME = "The search ran out of time, so entities may match all the same. Try again.";

/** Each may be asked about in four spellings, and a lookup takes 10,000 names. */
const MOST_INDICATORS = 2500;

export function matches(q, freshness) {
  return answered("Search", () => matchesPanel(q, freshness));
}

/**
 * If nothing matches `q`, it tries the text as logs spell it (in lower case, and not defanged), and
 * then as a parent domain.
 */
export async function search(q, terms, signal) {
  const plain = refang(q).toLowerCase();
  let found;
  for (const text of new Set([q, plain, isDomain(plain) ? `*.${plain}` : plain])) {
    found = await investigate("search", { q: text, ...terms }, signal);
    if (found.entities.length > 0 || !found.complete) break;
  }
  return found;
}

/** `instead` may give something else to show, once it has seen the names that were found. */
export async function matchesPanel(q, freshness, instead = () => null) {
  const found = await search(q, { limit: MOST_MATCHES, ...freshness });
  const other = instead(found.entities);
  if (other) return other;
  const groups = found.entities.length > 0 ? await lookup(found.entities, freshness) : found;
  const rows = groups.entities;
  return panel(
    `${found.complete ? "" : "At least "}${count(rows.length, "matching entity")}`,
    stamp(found),
    rows.length > 0
      ? table([["Entity", (row) => entity(row.entity)], ...groupColumns(rows)], rows)
      : found.complete && note("No entity matches ", name(q), "."),
    !found.complete && note(rows.length > 0 ? "Narrow the search to see the others." : OUT_OF_TIME),
  );
}

export function indicators(text, freshness) {
  return answered("Indicators", async () => {
    const { true: patterns = [], false: pasted = [] } = Object.groupBy(
      indicatorsIn(text),
      isPattern,
    );
    const checked = pasted.slice(0, MOST_INDICATORS);
    const asked = [...new Set(checked.flatMap(spellings))];
    if (asked.length === 0)
      return panel("Indicators", null, notChecked(patterns) || note("The list has no names."));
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
      notChecked(patterns),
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
      note(
        "Only whole names are compared. To find a domain's subdomains, search for *.example.com. In a line with an address or a domain, other words count only with a prefix, as in host:laptop-7.",
      ),
    );
  });
}

/** A lookup would call a network "not seen" whatever is in it, so each gets a link to its search. */
function notChecked(patterns) {
  const link = (q) => [" ", el("a", { href: address("look", { q: refang(q) }) }, name(q))];
  return (
    patterns.length > 0 &&
    el(
      "p.warning",
      {},
      "Networks and suffixes were not checked. Search for each:",
      patterns.map(link),
    )
  );
}

/**
 * The entity that a bare address, domain or URL stands for, if exactly one is known. Otherwise it
 * is the text itself. A name with a prefix is always taken as it is.
 */
export async function entityMeant(text) {
  if (PREFIXED.test(text)) return text;
  const question = { entities: spellings(text) };
  const found = await ask("lookup", { allow_stale: true }, 1, question).catch(() => null);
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
