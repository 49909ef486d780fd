// The stored links of an entity or a pair, in the order of their times.
import { el } from "../dom.js";
import { button } from "../parts.js";
import { count, number } from "../text.js";
import { answered } from "./answered.js";
import { linksPanel } from "./links.js";

/** Pages come in no order of time, so this many links are read before any is called the earliest. */
export const LINKS_READ = 10_000;
const FIRST_ROWS = 200;
const MORE_ROWS = 1000;

/** @typedef {import("./listing.js").Listing} Listing */

/**
 * @param {() => Listing} listing
 * @param {unknown} about the words that say whose links they are
 * @param {(links: Listing) => void} onRead
 * @returns {Element}
 */
export function storedLinks(listing, about, onRead = () => {}) {
  /** @type {(wanted: number) => (show: Function) => Promise<Element>} */
  const produce = (wanted) => async (show) => {
    const links = listing();
    await links.atLeast(Math.max(wanted, LINKS_READ));
    onRead(links);
    const rows = links.rows
      .toSorted((a, b) => Date.parse(a.time) - Date.parse(b.time))
      .slice(0, wanted);
    const isAll = links.isComplete && rows.length === links.rows.length;
    const extent = links.isComplete
      ? `${isAll ? "All" : `The earliest ${number(rows.length)} of`} ${count(links.rows.length, "stored link")}`
      : `A sample of ${count(rows.length, "stored link")}`;
    const caveat = !links.isComplete && ". Others may come before, between or after these.";
    return linksPanel(rows, {
      everyLink: () => links.anew().all("links"),
      actions: null,
      footer: [
        el("span", {}, `${extent} of `, about, caveat),
        !isAll && button("More", () => show(produce(wanted + MORE_ROWS)), { id: "more-links" }),
      ],
    });
  };
  return answered("Links", produce(FIRST_ROWS));
}
