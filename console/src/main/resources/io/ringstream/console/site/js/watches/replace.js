// Says what a watch does, and asks before another takes its place.
import { el } from "../dom.js";
import { confirm } from "../parts.js";
import { count, disarm, time } from "../text.js";

/**
 * @typedef {object} Scope
 * @property {number} names
 * @property {number | null} targets
 * @property {string | null} view
 * @property {boolean} each_neighbor
 *
 * @typedef {{id: string, set_by: string, set_at: string, webhook: {origin: string} | null}} Setting
 */

/**
 * @param {Scope} watch
 * @returns {string} such as "3 names, when seen"
 */
export function scopeOf({ names, targets, view, each_neighbor }) {
  return [
    count(names, "name"),
    targets === null ? ", when seen" : `, when connected to ${count(targets, "target")}`,
    view ? ` in the view ${disarm(view)}` : "",
    each_neighbor ? ", for each neighbour" : "",
  ].join("");
}

/**
 * @param {Scope & Setting} old
 * @param {Scope & {webhook: string | null}} next
 * @returns {Promise<boolean>}
 */
export function confirmReplacing(old, next) {
  const losses = [
    old.view && !next.view && `It leaves the view ${old.view}, so links outside it will alert too.`,
    old.webhook && !next.webhook && `Alerts will no longer be posted to ${old.webhook.origin}.`,
  ];
  return confirm(
    `Replace the watch ${old.id}?`,
    `This takes the place of its ${count(old.names, "name")} and their expiry, its targets, its view and its webhook. Names that have alerted do not alert again.`,
    "Replace it",
    el("p", {}, `Now: ${scopeOf(old)}. Set by ${disarm(old.set_by)} at ${time(old.set_at)} UTC.`),
    el("p", {}, `Afterwards: ${scopeOf(next)}.`),
    losses.filter(Boolean).map((loss) => el("p.warning", {}, loss)),
  );
}
