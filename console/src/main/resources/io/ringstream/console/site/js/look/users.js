// Finds the accounts of a user whose realm was not given, such as account:svc-backup@depot.
import { investigate } from "./listing.js";

const USER = /^account:(?![\da-f]{32,}$)[\p{L}\d_$-]{1,64}$/iu;
const MOST_REALMS = 100;

/** @param {string} name */
export function mayHaveRealm(name) {
  return USER.test(name);
}

/**
 * @param {string} account a name for which `mayHaveRealm` is true
 * @param {object} freshness
 * @returns {Promise<{entities: string[], complete: boolean}>}
 */
export function inRealms(account, freshness) {
  return investigate("search", { q: `${account}@`, limit: MOST_REALMS, ...freshness });
}
