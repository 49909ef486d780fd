// Reads the two ends of a filter's range of time, as they are typed or as an address has them.
import { disarm } from "../text.js";

const TIME = /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d:\d\d(?::\d\d(?:\.\d+)?)?)(Z|[+-]\d\d:\d\d)?)?$/;
const DAY_MILLIS = 86_400_000;

// A predicate can hold no time outside these.
const EARLIEST = Date.parse("0001-01-01T00:00:00Z");
const LATEST = Date.parse("9999-12-31T23:59:59.999Z");

/**
 * Times are milliseconds, and null is an open end. `from` is included, and `to` is not.
 * @typedef {{from: number | null, to: number | null}} TimeRange
 */

/**
 * A date alone stands for its whole day, at either end.
 *
 * @param {{from?: string | null, to?: string | null}} texts
 * @returns {{range: TimeRange} | {problem: string}}
 */
export function readRange(texts) {
  const from = texts.from ? readTime(texts.from, 0) : null;
  const to = texts.to ? readTime(texts.to, DAY_MILLIS) : null;
  const unreadable = Number.isNaN(from) ? texts.from : Number.isNaN(to) && texts.to;
  if (unreadable) {
    return {
      problem: `"${disarm(unreadable)}" is not a valid time. Write one such as 2026-03-01 or 2026-03-01 14:30.`,
    };
  }
  if (from !== null && to !== null && to <= from) {
    return { problem: "Until must be later than From." };
  }
  return { range: { from, to } };
}

/**
 * @param {string} text
 * @param {number} millisIntoDay what a date without a time of day gets
 * @returns {number} NaN if there is no such time
 */
function readTime(text, millisIntoDay) {
  const [, day, clock, zone = "Z"] = text.toUpperCase().match(TIME) ?? [];
  const midnight = new Date(`${day}T00:00Z`);
  // Browsers take 31 November for 1 December.
  if (!day || !midnight.toJSON()?.startsWith(day)) return NaN;
  const millis = clock ? Date.parse(`${day}T${clock}${zone}`) : midnight.getTime() + millisIntoDay;
  return Math.min(Math.max(millis, EARLIEST), LATEST);
}
