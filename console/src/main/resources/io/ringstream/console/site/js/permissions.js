// What the caller's role may do, so that pages offer nothing that the cluster would refuse.

/**
 * @typedef {"send" | "tag" | "watch" | "create_views" | "mute" | "cut" | "change_others" | "administer"} Permission
 *
 * @typedef {object} Identity
 * @property {string} name
 * @property {string} kind
 * @property {string} role
 * @property {Permission[]} may
 * @property {string} [tag_prefix]
 * @property {string} [expires_at]
 */

/**
 * Null for an admin, and while the role is unknown. Until it is known, the style sheet hides the forms.
 * @type {Identity | null}
 */
let limited = null;

/** @param {Permission} permission */
export function may(permission) {
  return limited?.may.includes(permission) ?? true;
}

/**
 * @param {Permission} permission
 * @param {string} owner of a watch, a view or a job
 */
export function mayChange(permission, owner) {
  return may(permission) && (may("change_others") || owner === limited?.name);
}

/** What every tag that the caller adds must begin with. */
export function tagPrefix() {
  return limited?.tag_prefix ?? "";
}

/**
 * Sends "rolechange" if the page on the screen may now offer the wrong things.
 * @param {Identity} identity
 */
export function adoptRole(identity) {
  document.documentElement.dataset.role = identity.role;
  const before = JSON.stringify(limited);
  limited = identity.may.includes("administer") ? null : identity;
  if (JSON.stringify(limited) !== before) dispatchEvent(new Event("rolechange"));
}
