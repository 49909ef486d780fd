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
 * @property {string} [group_of]
 * @property {number} [every_seconds]
 * @property {number} [min_size]
 *
 * @typedef {{id: string, set_by: string, set_at: string, webhook: {origin: string} | null}} Setting
 */

/**
 * @param {Scope} watch
 * @returns {string} such as "3 names, when seen"
 */
export function scopeOf(watch) {
  const { names, targets, view, each_neighbor } = watch;
  const when = targets === null ? "when seen" : `when connected to ${count(targets, "target")}`;
  return [
    groupRuleOf(watch) ?? `${count(names, "name")}, ${when}`,
    view ? ` in the view ${disarm(view)}` : "",
    each_neighbor ? ", for each neighbour" : "",
  ].join("");
}

/**
 * @param {{group_of?: string, every_seconds?: number, min_size?: number}} watch
 * @returns {string | null} what a watch on groups looks for
 */
export function groupRuleOf({ group_of, every_seconds, min_size }) {
  if (min_size) return `groups of ${count(min_size, "member")} or more`;
  return group_of ? `the group of ${disarm(group_of)}, at most every ${every_seconds} s` : null;
}

/**
 * @param {Scope & Setting} old
 * @param {Scope & {webhook: string | null}} next
 * @returns {Promise<boolean>}
 */
export function confirmReplacing(old, next) {
  const losses = [
    groupRuleOf(old) && "It will no longer watch groups.",
    old.view && !next.view && `It leaves the view ${old.view}, so links outside it will alert too.`,
    old.webhook && !next.webhook && `Alerts will no longer be posted to ${old.webhook.origin}.`,
  ];
  const replaced = groupRuleOf(old)
    ? "its rule"
    : `its ${count(old.names, "name")} and their expiry, its targets`;
  return confirm(
    `Replace the watch ${old.id}?`,
    `This takes the place of ${replaced}, its view and its webhook. Names that have alerted do not alert again.`,
    "Replace it",
    el("p", {}, `Now: ${scopeOf(old)}. Set by ${disarm(old.set_by)} at ${time(old.set_at)} UTC.`),
    el("p", {}, `Afterwards: ${scopeOf(next)}.`),
    losses.filter(Boolean).map((loss) => el("p.warning", {}, loss)),
  );
}
