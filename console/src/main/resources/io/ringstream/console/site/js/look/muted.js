// Names that are in no group because all of their stored links are muted.
import { address } from "../address.js";
import { call } from "../api.js";
import { el } from "../dom.js";
import { name, note, panel, stamp, table } from "../parts.js";
import { legible, readsNow } from "../text.js";
import { Listing, investigate } from "./listing.js";
import { PREFIXED, spellings } from "./spellings.js";
import { storedLinks } from "./stored-links.js";

/** @typedef {{id: string, predicate: string, isCertain: boolean}} Mute */

/**
 * Gives the mutes and the stored links of each muted entity that `subject` may mean.
 *
 * @param {string} subject a name that `answer` calls unknown
 * @param {{mutes: string[]}} answer
 * @param {{allow_stale: boolean}} freshness
 * @param {AbortSignal} signal
 * @returns {Promise<Element[]>} nothing, if no mute hides it
 */
export async function mutedPanels(subject, answer, freshness, signal) {
  if (answer.mutes.length === 0) return [];
  /** @param {string} entity */
  const describe = async (entity) => {
    const terms = { entity, muted: true, ...freshness };
    if (!(await isKnown(terms, signal))) return [];
    if (await isKnown({ ...terms, muted: false }, signal)) return [];
    return [
      mutesPanel(entity, await mutesOf(terms, answer.mutes, signal), answer),
      storedLinks(() => new Listing("links", terms, signal), name(entity)),
    ];
  };
  const names = PREFIXED.test(subject) ? [subject] : spellings(subject);
  return (await Promise.all(names.map(describe))).flat();
}

/**
 * @param {object} terms
 * @param {AbortSignal} signal
 * @returns {Promise<boolean>}
 */
async function isKnown(terms, signal) {
  return (await investigate("neighbors", { ...terms, limit: 1 }, signal)).unknown.length === 0;
}

/**
 * The mutes that match one of the entity's links. A mute keeps the `now` of its order, which a
 * question cannot repeat, so one that reads `now` is never ruled out. Nor is one whose question is
 * refused, as that with a very long predicate is.
 *
 * @param {object} terms
 * @param {string[]} ids
 * @param {AbortSignal} signal
 * @returns {Promise<Mute[]>}
 */
async function mutesOf(terms, ids, signal) {
  const found = [];
  for (const id of ids) {
    const { predicate } = await call("GET", `mutes/${id}`, undefined);
    const links = new Listing("links", { ...terms, where: predicate }, signal);
    if (!readsNow(predicate)) await links.atLeast(1).catch(() => null);
    const isCertain = links.rows.length > 0;
    if (isCertain || !links.isComplete) found.push({ id, predicate, isCertain });
  }
  return found;
}

/**
 * @param {string} entity
 * @param {Mute[]} mutes
 * @param {object} answer
 * @returns {Element}
 */
function mutesPanel(entity, mutes, answer) {
  /** @type {[string, (mute: Mute) => unknown, string][]} */
  const columns = [
    ["Hidden by", (mute) => [!mute.isCertain && "perhaps ", el("strong", {}, mute.id)], "tight"],
    ["Its predicate", (mute) => el("pre", {}, legible(mute.predicate)), "wide"],
  ];
  return panel(
    "Muted entity",
    stamp(answer),
    note(
      name(entity),
      " is in no group, because all of its links are muted. They are listed below. The mutes are under ",
      el("a", { href: address("orders", { kind: "mute" }) }, "Jobs"),
      ".",
    ),
    table(columns, mutes),
  );
}
