// The stored links of an entity or a pair, in the order of their times.
import { el } from "../dom.js";
import { button, stamp } from "../parts.js";
import { count, number } from "../text.js";
import { answered } from "./answered.js";
import { linksPanel } from "./links.js";

/** This many links are read in order of arrival, and then sorted. The chart uses the same ones. */
export const LINKS_READ = 10_000;
const FIRST_ROWS = 200;
const MORE_ROWS = 1000;
const END_OF_ORDER = { oldest: "earliest", newest: "latest" };

/** @typedef {import("./listing.js").Listing} Listing */
/** @typedef {"oldest" | "newest"} Order */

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
      actions: stamp(links.answer),
      footer: [
        el("span", {}, `${extent} of `, about, caveat),
        !isAll && button("More", () => show(produce(wanted + MORE_ROWS)), { id: "more-links" }),
        !isAll && orderButtons(show),
      ],
    });
  };
  /** @type {(order: Order, wanted: number) => (show: Function) => Promise<Element>} */
  const produceInOrder = (order, wanted) => async (show) => {
    const links = await listing().anew({ order }).atLeast(wanted, Infinity);
    const extent = `The ${END_OF_ORDER[order]} ${count(links.rows.length, "stored link")} of `;
    const more = () => show(produceInOrder(order, wanted + MORE_ROWS));
    return linksPanel(links.rows, {
      everyLink: () => links.anew().all("links"),
      actions: stamp(links.answer),
      footer: [
        el("span", {}, extent, about),
        !links.isComplete && button("More", more, { id: "more-links" }),
        orderButtons(show),
      ],
    });
  };
  /** @type {(show: Function) => Element} */
  const orderButtons = (show) => {
    /** @type {(order: Order) => Element} */
    const choice = (order) =>
      button(`Show the ${END_OF_ORDER[order]}`, () => show(produceInOrder(order, FIRST_ROWS)), {
        id: `${order}-links`,
        class: "quiet",
      });
    return el("span.actions", {}, choice("oldest"), choice("newest"));
  };
  return answered("Links", produce(FIRST_ROWS));
}
