// Where an alert leads. Its name may be a pattern, which is no entity.
import { address, lookAt } from "../address.js";
import { el } from "../dom.js";
import { isPattern } from "../look/spellings.js";
import { name } from "../parts.js";

const ANY_REALM = /^account:.*@\*$/s;

/**
 * @typedef {object} Alert
 * @property {string} a
 * @property {string | null} b
 * @property {{src: string, dst: string} | null} link
 * @property {string | null} [view] that of its watch
 */

/**
 * @param {Alert} alert
 * @returns {[string, string]} an address, and the words for a link to it
 */
export function evidenceOf(alert) {
  const { a, b, link, view } = alert;
  const search = searchOf(alert);
  if (!search) return between(accountOf(alert) ?? a, b, view);
  if (!link) return [search, "Show what matches"];
  return link.src === b ? between(link.dst, link.src, view) : between(link.src, link.dst, view);
}

/** @param {Alert} alert */
export function watchedName(alert) {
  const href = searchOf(alert);
  return href ? el("a", { href }, name(alert.a)) : entityOf(accountOf(alert) ?? alert.a, alert);
}

/**
 * @param {string} text
 * @param {Alert} alert
 */
export function entityOf(text, { view }) {
  return el("a.entity", { href: lookAt(text, null, { view }) }, name(text));
}

/**
 * @param {Alert} alert
 * @returns {string | undefined} the account that matched, if a user is watched in every realm
 */
function accountOf({ a, b, link }) {
  if (!link || !ANY_REALM.test(a)) return undefined;
  const ends = link.src === b ? [link.dst, link.src] : [link.src, link.dst];
  return ends.find((end) => end.toLowerCase().startsWith(a.slice(0, -1).toLowerCase()));
}

/**
 * @param {string} a
 * @param {string | null} b
 * @param {Alert["view"]} view
 * @returns {[string, string]}
 */
function between(a, b, view) {
  const isPair = b !== null && b !== a;
  return [lookAt(a, isPair && b, { view }), isPair ? "Show the path" : "Show its group"];
}

/**
 * @param {Alert} alert
 * @returns {string | null} the address of the search for its pattern, or null if a whole name matched
 */
function searchOf({ a, link, view }) {
  if (ANY_REALM.test(a)) return link ? null : address("look", { q: a.slice(0, -1), view });
  const isName = a === link?.src || a === link?.dst || !isPattern(a);
  return isName ? null : address("look", { q: a, view });
}
