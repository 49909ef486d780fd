// Spells a realm as the cluster does in the names of accounts.

/** @type {Map<string, string>} */
let names = new Map();

/**
 * Remembers the cluster's realm table.
 * @param {{realms: Record<string, {name: string}>}} table
 */
export function rememberRealms(table) {
  names = new Map(Object.entries(table.realms).map(([realm, entry]) => [realm, entry.name]));
}

/** @returns {string[]} */
export function realmNames() {
  return [...names.values()];
}

/**
 * Links from before the table have a realm's first label, so that is tried unless it is taken.
 * @param {string} realm
 * @returns {string}
 */
export function nameOfRealm(realm) {
  const [label = ""] = realm.split(".");
  return names.get(realm) ?? ([...names.values()].includes(label) ? realm : label);
}
