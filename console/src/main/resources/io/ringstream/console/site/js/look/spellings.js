// Reads indicators as feeds and reports write them, and says which entities they may stand for.
import { rearm } from "../text.js";

const MOST_NAME_BYTES = 512;
export const PREFIXED = /^(host|domain|account):/;
const IPV4 = String.raw`\d{1,3}(?:\.\d{1,3}){3}`;
const IPV6 = String.raw`[\da-f]*:[\da-f]*:[\da-f:.]*`;
const DOMAIN = String.raw`(?:[\p{L}\d_-]+\.)+\p{L}[\p{L}\d-]+`;
const ADDRESS = new RegExp(`^(?:${IPV4}|${IPV6})$`, "i");
const PATTERN = new RegExp(String.raw`^\*\.|^(?:[\d.]+|${IPV6})/\d{1,3}$`, "i");
const AUTHORITY = /^[a-z]+:\/\/(?:[^/?#]*@)?([^/?#]+).*/i;
const HOST = new RegExp(
  String.raw`^(?:(${IPV4}|${DOMAIN})\.?|\[(${IPV6})\])(?::\d+)?(?:[/?#].*)?$`,
  "iu",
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
  return text.replace(/[[(]([.:@]|:\/\/)[\])]/g, "$1").replace(/\[dot\]/gi, ".");
}

/**
 * A line that has an address or a domain among its fields is a row of a feed, and its other words
 * are dropped. Any other line is one name, since names may hold spaces and commas.
 */
export function indicatorsIn(text) {
  const lines = text.split(/[\r\n]+/).map((line) => line.trim());
  const ofLine = (line) => {
    const fields = line.split(/[\s,;"]+/);
    const isHost = (field) => hostIn(field) || isPattern(field);
    return !PREFIXED.test(line) && fields.some(isHost)
      ? fields.filter((field) => isHost(field) || PREFIXED.test(field) || /.@./.test(field))
      : line;
  };
  const all = lines.filter((line) => line && !line.startsWith("#")).flatMap(ofLine);
  return [...new Set(all.map(rearm))];
}

/** The names that an indicator may stand for: at most four, the likeliest first. */
export function spellings(indicator) {
  const text = refang(indicator);
  const [lower, host] = [text.toLowerCase(), hostIn(indicator)];
  const likeliest = ADDRESS.test(host ?? "")
    ? "host"
    : !host && /@/.test(text)
      ? "account"
      : "domain";
  const named = (kind) => `${kind}:${kind === "account" ? lower : (host ?? lower)}`;
  const names = PREFIXED.test(text)
    ? [text, lower, indicator]
    : [...[likeliest, "host", "domain", "account"].map(named), indicator];
  return [...new Set(names)].filter((it) => new TextEncoder().encode(it).length <= MOST_NAME_BYTES);
}

/** The address or domain without its scheme, port, path and final dot, or null if there is none. */
function hostIn(indicator) {
  if (isPattern(indicator)) return null;
  const text = refang(indicator).toLowerCase();
  if (ADDRESS.test(text) && !/^\d\d:\d\d:[\d.]+$/.test(text)) return text;
  const [, authority] = text.match(AUTHORITY) ?? [];
  const [, name, bracketed] = (authority ?? text).match(HOST) ?? [];
  return name ?? bracketed ?? authority?.replace(/:\d+$/, "") ?? null;
}
