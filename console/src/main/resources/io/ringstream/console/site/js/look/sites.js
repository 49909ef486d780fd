// Finds the hosts that have a private address at some site, such as host:oslo/10.0.0.5.
import { investigate } from "./listing.js";

const PRIVATE_HOST =
  /^host:((?:10|172\.(?:1[6-9]|2\d|3[01])|192\.168|169\.254|100)\.[\d.]+|f[c-e][\da-f]{2}:[\da-f:]+)$/;
const MOST_SITES = 1000;

/**
 * Whether a name is a host's whose address may be stored with a site.
 * @param {string} name
 * @returns {boolean}
 */
export function mayHaveSite(name) {
  return PRIVATE_HOST.test(name);
}

/**
 * The network of that one address, which matches with any site or none.
 * @param {string} host
 */
export function atAnySite(host) {
  return `${host}/${host.includes(".") ? 32 : 128}`;
}

/**
 * Searches for the address of a host at every site.
 * @param {string} host a name for which `mayHaveSite` is true
 * @param {object} freshness
 * @returns {Promise<{entities: string[], complete: boolean}>}
 */
export async function atSites(host, freshness) {
  const found = await investigate("search", {
    q: atAnySite(host),
    limit: MOST_SITES,
    ...freshness,
  });
  /** @type {string[]} */
  const names = found.entities;
  return {
    entities: names.filter((name) => /^host:[^/]+\/[^/]*[.:]/.test(name)),
    complete: found.complete,
  };
}
