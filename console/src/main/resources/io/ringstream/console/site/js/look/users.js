// Finds the accounts of a user whose realm was not given, such as account:svc-backup@depot.
import { investigate } from "./listing.js";

/** Anything but a hash, or text with the marks of a realm, a URL or a log line. */
const USER = /^account:(?![\da-f]{32,}$)[^@\\/:;,|="<>[\]{}*?\p{Cc}]{1,64}$/iu;

/** john.smith looks like a domain too, so only these endings rule a search in all realms out. */
const SURELY_A_DOMAIN = /\.(?:com|net|org|edu|gov|info|biz|xyz|io|ru|cn|uk|example|test|local)$/i;
const MOST_REALMS = 100;

/** @param {string} name */
export function hasFormOfUser(name) {
  return USER.test(name);
}

/** @param {string} name */
export function mayHaveRealm(name) {
  return hasFormOfUser(name) && !SURELY_A_DOMAIN.test(name);
}

/**
 * @param {string} account a name for which `mayHaveRealm` is true
 * @param {object} freshness
 * @returns {Promise<{entities: string[], complete: boolean}>}
 */
export function inRealms(account, freshness) {
  return investigate("search", { q: `${account}@`, limit: MOST_REALMS, ...freshness });
}
