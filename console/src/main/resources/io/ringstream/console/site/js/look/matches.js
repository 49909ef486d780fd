// Tables of entities and their groups: the results of a search, or a pasted list of indicators.
import { address, here, lookAt } from "../address.js";
import { ask, call, lookup } from "../api.js";
import { el } from "../dom.js";
import { csvButton, incomplete } from "../exports.js";
import { badge, entity, name, note, panel, stamp, table } from "../parts.js";
import { may } from "../permissions.js";
import { count, number } from "../text.js";
import { answered } from "./answered.js";
import { filterIgnored } from "./filter.js";
import { findFullerNames, inAnyRealm, widen } from "./fuller-names.js";
import { investigate } from "./listing.js";
import { rememberRealms } from "./realms.js";
import { withoutRemarks } from "./remarks.js";
import { mayHaveSite } from "./sites.js";
import {
  PREFIXED,
  cellsIn,
  countWords,
  inAscii,
  inCapitals,
  inLowerCase,
  indicatorsIn,
  isDomain,
  isPattern,
  mayHaveOtherCases,
  namesToLookUp,
  namesToWatch,
  otherReadingsOf,
  patternSpellings,
  piecesOf,
  refang,
  wholeNamesIn,
} from "./spellings.js";
import { hasFormOfUser, mayHaveRealm } from "./users.js";

const MOST_MATCHES = 1000;
const OUT_OF_TIME = "The search ran out of time, so entities may match all the same. Try again.";

const MOST_INDICATORS = 2500;
const MOST_CHARS = 8_000_000;
const MOST_READ_CHARS = 1_000_000;
const MOST_WORDS = 25_000;
const TOO_LONG =
  "Nothing was checked, since this text has too many words. Paste only its column of indicators, or fewer rows.";
const NAMES_A_LOOKUP = 10_000;

export function matches(q, freshness) {
  return answered("Search", () => matchesPanel(q, freshness));
}

/**
 * If nothing matches `q`, it tries the text as logs spell it (in lower case, and not defanged),
 * then as a parent domain, and then in capitals.
 */
export async function search(q, terms, signal) {
  const plain = isPattern(q) ? patternSpellings(q)[1] : refang(q).toLowerCase();
  const folded = isPattern(q) ? plain : inLowerCase(refang(q));
  const logged = folded.replace(
    /^((?:domain:)?(?:\*\.)?)(.*)/s,
    (_, start, rest) => start + inAscii(rest),
  );
  let found;
  for (const text of new Set([
    q,
    plain,
    logged,
    isDomain(plain) ? `*.${logged}` : logged,
    inCapitals(plain),
  ])) {
    found = await investigate("search", { q: text, ...terms }, signal);
    if (found.entities.length > 0 || !found.complete) break;
  }
  return found;
}

/** If `q` was asked for as a whole name, `unknown` gives what to show when nothing matches. */
export async function matchesPanel(q, freshness, unknown = null) {
  const found = await search(q, { limit: MOST_MATCHES, ...freshness });
  if (unknown && found.entities.length === 0) return unknown();
  const groups = found.entities.length > 0 ? await lookup(found.entities, freshness) : found;
  // A job that took effect between the two answers may have removed some of the names.
  const rows = groups.entities.filter((row) => row.group);
  return panel(
    `${found.complete ? "" : "At least "}${count(rows.length, "matching entity")}`,
    el("span.stamp", {}, rows.length > 0 && searchExport(rows, found), stamp(found)),
    filterIgnored(here().terms),
    unknown &&
      el("p.warning", {}, "No entity is named exactly ", name(q), ". These have similar names."),
    rows.length > 0
      ? table([["Entity", (row) => entity(row.entity)], ...groupColumns(rows)], rows)
      : found.complete && note("No entity matches ", name(q), "."),
    found.mutes.length > 0 &&
      note(`Entities whose links are all muted by ${found.mutes.join(", ")} are left out.`),
    groups.watermark !== found.watermark &&
      note(
        `The names were found at watermark ${number(found.watermark)}, and their groups are those at ${number(groups.watermark)}.`,
      ),
    !found.complete && note(rows.length > 0 ? "Narrow the search to see the others." : OUT_OF_TIME),
  );
}

function searchExport(rows, { complete }) {
  const cells = (row) => [row.entity, row.group, String(row.size)];
  return csvButton("search.csv", () => {
    if (!complete) throw incomplete("Narrow the search.");
    return [["entity", "group", "size"], ...rows.map(cells)];
  });
}

export function indicators(list, freshness) {
  return answered("Indicators", async () => {
    const refusal = panel("Indicators", null, el("p.warning", {}, TOO_LONG));
    if (list.length > MOST_CHARS) return refusal;
    const { body: text, unread } = withoutRemarks(list);
    if (text.length > MOST_READ_CHARS || countWords(text) > MOST_WORDS) return refusal;
    const { true: patterns = [], false: pasted = [] } = Object.groupBy(
      indicatorsIn(text),
      isPattern,
    );
    const surely = pasted.slice(0, MOST_INDICATORS);
    if (surely.length === 0)
      return panel("Indicators", null, notChecked(patterns) || note("The list has no names."));
    const pieces = surely.flatMap(allPiecesOf);
    const cells = cellsIn(text);
    const readings = [...otherReadingsOf(text), ...cells];
    await readRealms(text, surely.flatMap(namesToLookUp).some(hasFormOfUser));
    const spell = memoized(namesToLookUp);
    const names = [...new Set([...surely, ...pieces, ...readings].flatMap(spell))];
    const { found, unsure } = await findFullerNames(names, freshness);
    const withFuller = (it) => [it, ...(found.get(it) ?? [])];
    const namesOf = (indicator) => [...new Set(spell(indicator).flatMap(withFuller))];
    const asked = names.flatMap(withFuller);
    const { answer, known } = await lookUpAll(asked, freshness);
    const isKnown = (indicator) => namesOf(indicator).some((it) => known.has(it));
    // What is unknown as a whole, but has a known piece, is a list.
    const split = (it) =>
      !isKnown(it) && allPiecesOf(it).some(isKnown) ? piecesOf(it).flatMap(split) : it;
    const checked = withKnownReadings(
      [...new Set(surely.flatMap(split))],
      readings,
      known,
      namesOf,
    );
    const rows = checked
      .flatMap((indicator) => {
        const hits = namesOf(indicator).filter((spelling) => known.has(spelling));
        return hits.length > 0
          ? hits.map((hit) => ({ indicator, ...known.get(hit) }))
          : { indicator, entity: "", group: null, size: 0 };
      })
      .sort((a, b) => b.size - a.size || (a.group ?? "").localeCompare(b.group ?? ""));
    const seen = new Set(rows.filter((row) => row.group).map((row) => row.indicator)).size;
    const isMuting = answer.mutes.length > 0;
    const absent = (it) =>
      isMuting ? "no unmuted link" : mayHaveOtherCases(it) ? "not seen as spelled" : "not seen";
    const isUnsure = (reading) => spell(reading).some((it) => unsure.has(it));
    const isPartial = (it) =>
      unsure.size > 0 && [it, ...allPiecesOf(it), ...otherReadingsOf(it)].some(isUnsure);
    const verdict = (row) =>
      row.group ? "known" : isPartial(row.indicator) ? "partly checked" : absent(row.indicator);
    return panel(
      `${number(seen)} of ${count(checked.length, "indicator")} known`,
      el(
        "span.stamp",
        {},
        indicatorActions(rows, patterns, text, verdict, answer.view),
        stamp(answer),
      ),
      notChecked(patterns),
      filterIgnored(here().terms),
      unread.length > 0 && note("The remarks under ", name(unread.join(", ")), " were not read."),
      [...unsure].some(mayHaveSite) &&
        note(
          "Not every private address was looked for under the names of sites, as in host:oslo/10.0.0.5. If you use sites, search for the network.",
        ),
      [...unsure].some(mayHaveRealm) &&
        note(
          "Not every plain word was looked for as a user in every realm, as in account:ann@corp. Add the realm, or paste fewer words.",
        ),
      isMuting &&
        seen < checked.length &&
        el(
          "p.warning",
          {},
          `Links muted by ${answer.mutes.join(", ")} were left out, so other indicators may have been seen too. "ringstream links NAME --muted" shows them.`,
        ),
      surely.length < pasted.length &&
        el(
          "p.warning",
          {},
          `Only the first ${number(surely.length)} of ${number(pasted.length)} were checked. Paste the others next.`,
        ),
      table(
        [
          ["Indicator", (row) => name(row.indicator)],
          ["", (row) => badge(row.group ? "warn" : "plain", verdict(row))],
          ["Entity", (row) => row.group && entity(row.entity)],
          ...groupColumns(rows),
        ],
        rows,
      ),
      note(
        "Only whole names are compared, in lower case, in capitals, with capital initials, with their first part or their realm in capitals, and as they were pasted. So a name that is \"not seen as spelled\" may be stored in another mix of cases, such as FileSrv. To find a domain's subdomains, search for *.example.com. In a line with an address or a domain, other words are shown only if they are known, or have a prefix as in host:laptop-7.",
      ),
    );
  });
}

function memoized(compute) {
  const results = new Map();
  return (key) => results.get(key) ?? results.set(key, compute(key)).get(key);
}

function allPiecesOf(indicator) {
  return piecesOf(indicator).flatMap((piece) => [piece, ...allPiecesOf(piece)]);
}

/** Reads the realm table if the text may name an account. If that fails, the last one serves. */
async function readRealms(text, hasUsers = false) {
  if (hasUsers || /[@\\/]/.test(text))
    await call("GET", "realms", undefined, 1).then(rememberRealms, () => {});
}

/** Each lookup is at least as new as the first, whose answer is returned. */
async function lookUpAll(names, freshness) {
  const asked = [...new Set(names)];
  const answers = [];
  do answers.push(await lookup(asked.splice(0, NAMES_A_LOOKUP), freshness));
  while (asked.length > 0);
  const found = answers.flatMap((answer) => answer.entities).filter((it) => it.group);
  return { answer: answers[0], known: new Map(found.map((it) => [it.entity, it])) };
}

/** The indicators, and the other readings that find an entity which none of those does. */
function withKnownReadings(indicators, readings, known, namesOf) {
  const covered = new Set(indicators.flatMap(namesOf));
  const findsMore = (reading) => {
    const more = namesOf(reading).filter((it) => known.has(it) && !covered.has(it));
    more.forEach((it) => covered.add(it));
    return more.length > 0;
  };
  return [...indicators, ...readings.filter(findsMore)];
}

/** A lookup would call a network "not seen" whatever is in it, so each gets a link to its search. */
function notChecked(patterns) {
  const { view } = here().terms;
  const link = (q) => [" ", el("a", { href: address("look", { q: refang(q), view }) }, name(q))];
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
  await readRealms(text);
  const known = await knownOf(namesToLookUp(text));
  return known.length === 1 ? known[0].entity : text;
}

/** Whether one typed line is no entity, but a list of indicators or the framing of one. */
export async function isList(text) {
  if (isPattern(text)) return false;
  const items = indicatorsIn(text);
  const isFramed =
    items.length > 1 || /^[[{"]/.test(text) || (/[,;|]/.test(text) && !PREFIXED.test(text));
  const pieces = [...allPiecesOf(text), ...items.filter((it) => it !== text)];
  if (pieces.length === 0 || (await knownOf(namesToLookUp(text))).length > 0) return false;
  return isFramed || (await knownOf(pieces.flatMap(namesToLookUp))).length > 0;
}

async function knownOf(entities) {
  const found = await ask("lookup", { allow_stale: true }, 1, { entities }).catch(() => null);
  return found?.entities.filter((it) => it.group) ?? [];
}

function indicatorActions(rows, patterns, text, verdict, view) {
  const cells = (row) => [row.indicator, row.entity, row.group ?? "", `${row.size}`, verdict(row)];
  const toWatch = (row) => (row.group ? row.entity : namesToWatch(row.indicator).map(widen));
  const ranges = patterns.flatMap(patternSpellings);
  const ofRows = new Set(rows.flatMap(toWatch));
  const whole = wholeNamesIn(text).filter((it) => !ofRows.has(widen(it)));
  const mayBeUser = (row) => !row.group || row.entity.startsWith("account:");
  const accounts = inAnyRealm(rows.filter(mayBeUser).flatMap((row) => namesToWatch(row.indicator)));
  // An account beside its user's pattern would alert twice.
  const users = new Set(accounts);
  const isCovered = (it) => it.includes("@") && users.has(it.replace(/@[^@]*$/, "@*").toLowerCase());
  const others = [...ofRows, ...whole].filter((it) => !isCovered(it));
  const names = [...new Set([...others, ...accounts, ...ranges])].join("\n");
  return el(
    "span.actions",
    {},
    may("watch") &&
      el(
        "a.button.quiet",
        { id: "watch-these", href: address("watches", { a: names }) },
        "Watch these…",
      ),
    csvButton("indicators.csv", () => [
      ["indicator", "entity", "group", "size", "known"].concat(view ? "view" : []),
      ...rows.map((row) => cells(row).concat(view ?? [])),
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
