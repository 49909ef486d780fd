// Reads indicators as feeds and reports write them, and says which entities they may stand for.
import { rearm } from "../text.js";
import { withoutFraming } from "./list-framing.js";
import { nameOfRealm } from "./realms.js";
import { mayHaveRealm } from "./users.js";

const MOST_NAME_BYTES = 512;
export const PREFIXED = /^(host|domain|account):/;
const IPV4 = String.raw`\d{1,3}(?:\.\d{1,3}){3}`;
const IPV6 = String.raw`[\da-f]*:[\da-f]*:[\da-f:.]*(?<!\.)`;
const DOMAIN = String.raw`(?:[\p{L}\p{M}\d_-]+\.)+\p{L}[\p{L}\p{M}\d-]+`;
const ADDRESS = new RegExp(`^(?:${IPV4}|${IPV6})$`, "i");
const NETWORK = String.raw`(?:[\d.]+|(?:host:)?(?:[\w.-]+/)?(?:${IPV4}|${IPV6}))/\d{1,3}`;
const IPV4_NETWORK = new RegExp(String.raw`(?<![\d.])(${IPV4})/(\d\d?)(?![\w/])`, "g");
const PATTERN = new RegExp(String.raw`^(?:domain:)?\*\.|^${NETWORK}$`, "i");
const SEPARATOR = /[,;|\t]/;
const BULLET = /^(?:[-*+–—>]\s+|[•◦▪●‣·]\s*|\d{1,4}[.)]\s+)/;
const ACCOUNT = /.(?:[@\\]|[[({]at[\])}])./i;
const SPACED_MARK = / ?([[({](?:[.@]|dot|at)[\])}]) ?/gi;
const AUTHORITY = /^[a-z]+:\/\/(?:[^/?#]*@)?([^/?#]+).*/i;
const HOST = new RegExp(
  String.raw`^(?:(${IPV4}|${DOMAIN})\.?|\[(${IPV6})\])(?::\d+)?(?:[/?#].*)?$`,
  "iu",
);

/** What text puts around a name. Each may also be part of the name, as in 2001:db8:: or cn=web. */
const OPENING = /^['`‘“(<[{*|]+/;
const CLOSING = /(?<!['`’”)>\]}.:!?*^])['`’”)>\]}.:!?*^]+$/;
const KEY = /^(?!host:|domain:|account:)[a-z][\w.-]*[=:](?!\/\/)/i;

/** A cell of CSV. A quote that touches a word from outside is stray, as in 5" disk, and pairs with none. */
const QUOTED = String.raw`(?<![\p{L}\d])"((?:[^"]|"")*)"(?![\p{L}\d"])`;
const CELL = new RegExp(String.raw`${QUOTED}|[^\t,;"]+`, "gu");

/** An address or a domain anywhere in a text, unless it is part of an account, a suffix or a site's host. */
const SHAPE = new RegExp(
  String.raw`(?<![\p{L}\p{M}\d_@-]|[\p{L}\p{M}\d*]\.)${DOMAIN}(?![\p{L}\p{M}\d_@-]|\.[\p{L}\d])` +
    String.raw`|(?<!\d\.?|host:[\w.-]{1,64}/)${IPV4}(?!\.?\d)`,
  "gu",
);

/** Whether the text is a network, or a domain's suffix. */
export function isPattern(text) {
  return PATTERN.test(refang(text));
}

export function isDomain(text) {
  return new RegExp(`^${DOMAIN}$`, "u").test(text);
}

/** Feeds defang names, as in hxxp[:]//a[.]b, so that nobody clicks on them. */
export function refang(text) {
  return text
    .replace(SPACED_MARK, "$1")
    .replace(/[[({]([.:@]|:\/\/)[\])}]/g, "$1")
    .replace(/[[({]dot[\])}]|\\\./gi, ".")
    .replace(/[[({]at[\])}]/gi, "@")
    .replace(/[[(]s[\])](?=:\/\/)/gi, "s");
}

/**
 * The lower case of a word ends in ς, but in a domain Σ stands for σ everywhere.
 * @param {string} text
 * @returns {string}
 */
export function inLowerCase(text) {
  return text.replaceAll("Σ", "σ").toLowerCase();
}

/** A domain as DNS and TLS carry it, with its other letters in Punycode. */
export function inAscii(domain) {
  const url = `http://${domain}`;
  return /\P{ASCII}/u.test(domain) && isDomain(domain) && URL.canParse(url)
    ? new URL(url).hostname
    : domain;
}

/**
 * A line that has an address, a domain or a name with a prefix among its fields is a row of a feed,
 * and its other words are dropped. Any other line is one name, since names may hold spaces and commas.
 */
export function indicatorsIn(text) {
  const plain = linesOf(text).map((line) => line.replace(BULLET, "").replace(SPACED_MARK, "$1"));
  const lines = withoutFraming(plain.filter(Boolean), hasIndicator);
  return [...new Set(lines.flatMap(indicatorsOfLine).map(rearm))];
}

/** The names that an indicator may be a list of, if it is not plainly one: its cells, or its words. */
export function piecesOf(indicator) {
  if (isSure(indicator)) return [];
  const pieces = trimmed(indicator.split(SEPARATOR.test(indicator) ? SEPARATOR : /\s+/));
  return pieces.filter((piece) => piece !== indicator);
}

/**
 * @param {string} text
 * @returns {number} about how many different words it has
 */
export function countWords(text) {
  return new Set(text.split(/[\s,;"|]+/)).size;
}

/** The cells of every row, and the strings of JSON. Any of them may be a host or a user. */
export function cellsIn(text) {
  const cells = linesOf(text).flatMap((line) => line.replace(BULLET, "").split(/[,;|\t"]/));
  return [...new Set(trimmed(cells).filter((cell) => isPlainWord(cell.replaceAll(" ", "-"))))];
}

function isPlainWord(text) {
  return /^[\p{L}\p{M}\d_$.'’-]+$/u.test(text) && /\p{L}/u.test(text) && !hostIn(text);
}

function trimmed(pieces) {
  const bare = (piece) => piece.replaceAll('"', " ").trim().replace(OPENING, "").replace(CLOSING, "");
  return pieces.map((piece) => bare(piece).trim()).filter((it) => /[\p{L}\d]/u.test(it));
}

/** @param {string} line */
export function hasIndicator(line) {
  return [indicatorsOfLine(line)].flat().some((it) => isSure(it) || ACCOUNT.test(it));
}

/**
 * Where a name begins and ends cannot be told from its line, so every reading is looked up, and
 * none replaces another: the whole line, each quoted cell, each other cell and trimming of a word
 * that could be a name, and whatever looks like an address or a domain. They count only if known.
 */
export function otherReadingsOf(text) {
  const readings = (line) => {
    const words = line.split(/[\s,;"|]+/).map(trimmingsOf);
    const networks = firstAddressesOfNetworksIn(line);
    return [
      ...partsOf(line),
      ...words.filter((trimmings) => trimmings.some(mayBeName)).flat(),
      ...words.flat().filter(isPlainWord),
      ...shapesIn(line),
      ...inQuotes(line),
      line,
    ].filter((it) => networks.size === 0 || !networks.has(hostIn(it)));
  };
  const all = linesOf(text).flatMap(readings);
  return [...new Set(all.filter((it) => it && !isPattern(it)).map(rearm))];
}

/**
 * 10.2.3.0/24 does not name the host 10.2.3.0, but 10.0.0.5/22 may be a host with its port.
 * @param {string} line
 * @returns {Set<string | null>}
 */
function firstAddressesOfNetworksIn(line) {
  /** @param {RegExpExecArray} network */
  const beginsIt = ([, address, bits]) =>
    Number(bits) < 32 &&
    address.split(".").reduce((sum, it) => 256 * sum + Number(it), 0) % 2 ** (32 - Number(bits)) === 0;
  return new Set([...refang(line).matchAll(IPV4_NETWORK)].filter(beginsIt).map(([, it]) => it));
}

function mayBeName(text) {
  return hostIn(text) || /^[a-z][\w-]*:.|.[@\\/]./i.test(text);
}

/** Those of the line, its cells and its words that could be names. */
function partsOf(line) {
  const parts = [line, ...line.split(SEPARATOR), ...wordsOf(line)];
  return parts.map((it) => it.trim()).filter((it) => mayBeName(it) && !isPattern(it));
}

/** The word with and without its key and opening marks, and with any number of its closing ones. */
function trimmingsOf(word) {
  const opened = word.replace(OPENING, "");
  const values = [opened.replace(KEY, ""), opened.slice(opened.lastIndexOf("=") + 1)];
  const starts = [...values.map((it) => it.replace(OPENING, "")), ...values, opened, word];
  return [...new Set(starts)].flatMap((text) => {
    const shortest = text.replace(CLOSING, "").length;
    const length = Math.max(1, Math.min(text.length, MOST_NAME_BYTES) - shortest + 1);
    return Array.from({ length }, (_, marks) => text.slice(0, shortest + marks));
  });
}

/** Quotes are paired from the line's start, and again from each cell's, since one may be stray. */
function inQuotes(line) {
  return [/"((?:[^"]|"")*)"/g, /[,;|\t] *(?="((?:[^"]|"")*)" *(?:[,;|\t]|$))/g]
    .flatMap((pair) => [...line.matchAll(pair)])
    .map(([, cell]) => cell.replaceAll('""', '"'));
}

function shapesIn(line) {
  const plain = rearm(line).replace(/\p{Default_Ignorable_Code_Point}|\\(?=[./])/gu, "");
  return refang(plain).match(SHAPE) ?? [];
}

function linesOf(text) {
  const lines = text.split(/[\r\n]+/).map((line) => line.trim());
  return lines.filter((line) => line && !line.startsWith("#"));
}

function isSure(field) {
  return hostIn(field) || isPattern(field) || PREFIXED.test(field);
}

function indicatorsOfLine(line) {
  const isQuoted = /\t|(^|[,;] ?)"/.test(line);
  const cells = isQuoted ? quotedCellsOf(line) : plainCellsOf(line);
  const isWhole = (cell) => (isQuoted && cells.length > 1 && PREFIXED.test(cell)) || isOneName(cell);
  const fields = cells.flatMap((cell) => (isWhole(cell) ? cell : wordsOf(cell)));
  if (fields.some(isSure)) return fields.filter((it) => isSure(it) || ACCOUNT.test(it));
  return cells.length > 1 && fields.some((it) => ACCOUNT.test(it))
    ? fields.filter((it) => ACCOUNT.test(it))
    : cells.length === 1 || line.includes("\t")
      ? cells
      : line;
}

/** A line is a row if one of its cells is plainly an indicator. */
function plainCellsOf(line) {
  const cells = line.split(SEPARATOR).map((cell) => cell.trim());
  return cells.some((cell) => isSure(cell) || ACCOUNT.test(cell)) ? cells.filter(Boolean) : [line];
}

/** No name has a tab, and a quote that begins a field of CSV is no part of its name. */
function quotedCellsOf(line) {
  return [...line.matchAll(CELL)]
    .map(([cell, quoted]) => quoted?.replaceAll('""', '"') ?? cell.trim())
    .filter(Boolean);
}

/**
 * A name with a prefix runs to the end of its cell, unless an address ends sooner or another field
 * follows. A space does not end an account, as in account:system@nt authority or CORP\John Smith.
 */
function isOneName(cell) {
  const [first, ...others] = cell.split(/[\s,;]+/);
  const endsSooner =
    (others.length > 0 && (isPattern(first) || hostIn(first.replace(PREFIXED, "")))) ||
    others.some((word) => PREFIXED.test(word) || ADDRESS.test(word)) ||
    (ACCOUNT.test(first) && others.some((word) => hostIn(word) || ACCOUNT.test(word)));
  const isWindowsAccount = /^[\w.-]+\\./.test(first) && !others.some(isSure);
  return (PREFIXED.test(cell) || isWindowsAccount) && !endsSooner;
}

/** Lists in code and in prose put quotes, brackets, keys or punctuation around their items. */
function wordsOf(cell) {
  return cell.split(/[\s,;"]+/).map((word) => {
    const unquoted = word.replace(/^['`‘“(<[]+|(?<!['`’”)>\]])['`’”)>\]]+$/g, "");
    const bare = word.replace(/^(?:\w+=|['`‘“(<[*|])+/, "").replace(CLOSING, "");
    if (isPattern(bare)) return bare;
    return [word, unquoted, bare].find(hostIn) ?? unquoted;
  });
}

/** The names that an indicator may stand for, the likeliest first. */
export function spellings(indicator) {
  const text = refang(indicator);
  const [lower, host] = [text.toLowerCase(), hostIn(indicator)];
  const [, kind, rest] = lower.match(/^(host|domain|account):(.*)/s) ?? [];
  const plain = (prefix) => `${prefix}:${prefix === "account" ? lower : (host ?? lower)}`;
  // What follows a whole account may be the rest of its name, or a remark.
  const [first] = text.split(/[\s,;]/);
  const shorter = first !== text && ACCOUNT.test(first) ? spellings(first) : [];
  let names;
  if (kind) {
    const logged = {
      host: () => asLoggedHost(hostIn(rest) ?? rest),
      domain: () => `domain:${inAscii(hostIn(text.slice(kind.length + 1)) ?? rest)}`,
      account: () => asLoggedAccount(rest),
    }[kind]();
    names = [logged, text, lower];
    if (kind === "domain") names.push(`domain:${hostIn(rest) ?? rest}`);
  } else if (ADDRESS.test(host ?? "")) {
    names = [asLoggedHost(host), plain("host"), plain("domain")];
  } else if (!host && /[@\\]/.test(text)) {
    names = [asLoggedAccount(lower), plain("account"), plain("host")];
  } else {
    names = ["domain", "host", "account"].map(plain);
    if (host) names.unshift(`domain:${inAscii(host)}`);
    if (!host && text.includes("/")) names.unshift(asLoggedAccount(lower));
  }
  // Only the log formats change a name's case. CSV and JSON store it as it comes.
  const kinds = new Set(names.map((name) => name.toLowerCase().match(PREFIXED)[0]));
  const asPasted = inPastedCase(kind ? text.slice(kind.length + 1) : indicator);
  names.push(...[...kinds].map((prefix) => prefix + asPasted));
  // As in CORP\.svc, a backslash before a dot may also end a realm.
  if (/^[\w-]+\\\.[^\\]+$/.test(indicator)) names.push(asLoggedAccount(indicator.toLowerCase()));
  return [...new Set([...names, ...shorter, indicator])].filter(fitsAName);
}

/** @param {string} text */
function fitsAName(text) {
  const isShort = 3 * text.length <= MOST_NAME_BYTES;
  return text.isWellFormed() && (isShort || new TextEncoder().encode(text).length <= MOST_NAME_BYTES);
}

/**
 * Its spellings, also without a prefix, as a table may have them. Each is also tried in the letter
 * cases in which Windows writes the names of machines and users.
 * @param {string} indicator
 * @returns {string[]}
 */
export function namesToLookUp(indicator) {
  const prefixed = spellings(indicator);
  const bare = PREFIXED.test(indicator) ? [] : prefixed.map((it) => it.replace(PREFIXED, ""));
  const all = [...new Set([...prefixed, ...bare.filter(Boolean)])];
  const cases = [inCapitals, withCapitalInitials, withFirstLabelInCapitals];
  const cased = [...all, ...cases.flatMap((change) => all.map(change))];
  return [...new Set([...cased, ...cased.map(withRealmInCapitals)])];
}

/**
 * As in John.Smith@CORP, or CORP\Admin2.
 * @param {string} name
 */
function withRealmInCapitals(name) {
  return name.replace(/^(?:account:)?[\w.-]+(?=\\)|@[\w.-]+$/, inCapitals);
}

/**
 * Whether it could be stored in a mix of letter cases that is not looked up, such as FileSrv.
 * @param {string} indicator
 */
export function mayHaveOtherCases(indicator) {
  const text = hostIn(indicator) ?? indicator.replace(PREFIXED, "");
  return /\p{L}/u.test(text) && !ADDRESS.test(text) && !/^[\da-f]{32,}$/i.test(text);
}

/**
 * As in WS01.corp.local, or CORP\ann.
 * @param {string} name
 */
function withFirstLabelInCapitals(name) {
  return name.replace(/^(?:host:|domain:|account:)?[\w-]+(?=[.\\@])/, inCapitals);
}

/** @param {string} name */
function withCapitalInitials(name) {
  const [kind = ""] = name.match(PREFIXED) ?? [];
  return kind + name.slice(kind.length).replace(/(?<![\p{L}\d])[a-z]/gu, (it) => it.toUpperCase());
}

/**
 * A network or suffix as logs spell it: an international one in Punycode, and then in Unicode.
 * @param {string} pattern
 * @returns {string[]}
 */
export function patternSpellings(pattern) {
  const plain = inLowerCase(refang(pattern)).replace(/\.$/, "");
  return [plain.replace(/(?<=\*\.).*/s, inAscii), plain];
}

/**
 * The prefix stays. So does a name that is not ASCII, which might grow beyond the limit.
 * @param {string} name
 * @returns {string}
 */
export function inCapitals(name) {
  return name.replace(/^(host:|domain:|account:|)([ -~]*)$/, (_, kind, rest) => kind + rest.toUpperCase());
}

/** The indicator, or the address or domain in it, in the letter case in which it was pasted. */
function inPastedCase(indicator) {
  const [text, host] = [refang(indicator), hostIn(indicator)];
  const at = host ? inLowerCase(text).indexOf(host) : -1;
  return at < 0 ? text : text.slice(at, at + host.length);
}

/**
 * The names to watch for an indicator that is not known yet: its spellings of the likeliest kind,
 * or of every kind for a plain word, which could be any. john.smith is a domain or a user.
 */
export function namesToWatch(indicator) {
  const all = spellings(indicator);
  if (all.length === 0) return [];
  if (!isSure(indicator) && !ACCOUNT.test(indicator)) return all.filter(hasAnyPrefix);
  const [kind] = all[0].match(PREFIXED) ?? all;
  return all.filter((it) => it.startsWith(kind) || mayHaveRealm(it));
}

/** The lines, cells and words that have a prefix, and so may be whole names as they stand. */
export function wholeNamesIn(text) {
  const isValid = (it) => !/\p{Cc}/u.test(it) && spellings(it).includes(it);
  const parts = new Set(linesOf(text).flatMap(partsOf).map(rearm));
  return [...parts].filter((it) => hasAnyPrefix(it) && isValid(it));
}

function hasAnyPrefix(text) {
  return PREFIXED.test(text) || (/^[a-z][\w-]*:(?!\/\/)./i.test(text) && !hostIn(text));
}

/** As the log formats spell it: by RFC 5952, without a zone, and a mapped address as IPv4. */
function asLoggedHost(address) {
  const url = `http://[${address.replace(/%.*/, "")}]`;
  if (!URL.canParse(url)) {
    return `host:${ADDRESS.test(address) ? address.replace(/\b0+(?=\d+(\.|$))(?<!:.*)/g, "") : address}`;
  }
  const short = new URL(url).hostname.slice(1, -1);
  const [, ...halves] = short.match(/^::ffff:(\w+):(\w+)$/) ?? [];
  const octets = halves.map((half) => parseInt(half, 16)).flatMap((it) => [it >> 8, it & 255]);
  return `host:${octets.length > 0 ? octets.join(".") : short}`;
}

/** As the log formats spell it: the user, and the name of the realm. */
function asLoggedAccount(name) {
  const [, realmFirst, userLast] = name.match(/^([^\\]*)\\(.*)/s) ?? [];
  const [, userFirst, realmLast] = name.match(/^(.*)[/@](.*)/s) ?? [];
  const [user, realm] = [userLast ?? userFirst, realmFirst ?? realmLast];
  if (!user || name.startsWith("arn:")) return `account:${name}`;
  const [bare, ownRealm] = user.split("@");
  const label = nameOfRealm(ownRealm || realm);
  return `account:${bare}${label && `@${label}`}`;
}

/** The address or domain without its scheme, port, path and final dot, or null if there is none. */
function hostIn(indicator) {
  if (isPattern(indicator)) return null;
  const text = inLowerCase(refang(indicator)).replace(/^([\da-f:]*:[\da-f]*)%\w+$/, "$1");
  if (ADDRESS.test(text) && !/^\d\d:\d\d:[\d.]+$/.test(text)) return text;
  const [, authority] = text.match(AUTHORITY) ?? [];
  const [, name, bracketed] = (authority ?? text).match(HOST) ?? [];
  return name ?? bracketed ?? authority?.replace(/:\d+$/, "") ?? null;
}
