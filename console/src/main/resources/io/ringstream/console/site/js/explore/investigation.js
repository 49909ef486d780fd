// One investigation: its state, the steps that can be undone, and the answers that it has had.
import { stayAt } from "../address.js";
import { toggled, where } from "../look/filter.js";
import { Listing } from "../look/listing.js";
import { MOST_EXPANDED, readReach, readState, stateAddress } from "./state.js";

const FIRST_NEIGHBOURS = 10_000;
const MOST_LISTINGS = 3 * MOST_EXPANDED;

export class Investigation {
  // What the side panel keeps from one entity to the next.
  tab;
  sorting = { by: "first", sign: -1 };
  reach;

  #address;
  #earlier = [];
  #listings = new Map();

  /** `changed` is called after each step, with the entity that should stay in view. */
  constructor(terms, freshness, signal, changed) {
    Object.assign(this, { state: readState(terms), freshness, signal, changed });
    this.tab = terms.reach ? "Reach" : "Neighbours";
    this.reach = readReach(terms);
  }

  /** Only a change is written, so that a late answer cannot take back a move to another page. */
  updateAddress() {
    const address = stateAddress(this.state, this.tab === "Reach" && this.reach);
    if (!this.signal.aborted && address !== this.#address) stayAt(address);
    this.#address = address;
  }

  get canUndo() {
    return this.#earlier.length > 0;
  }

  change(parts, focus = this.state.pick) {
    this.#earlier.push(this.state);
    this.#adopt({ ...this.state, ...parts });
    this.changed(focus);
  }

  changeFilter(parts, focus) {
    this.change({ filter: { ...this.state.filter, ...parts } }, focus);
  }

  /** Another filter gets new answers, beside which the older ones must not be shown. */
  #adopt(state) {
    if (where(state.filter).where !== where(this.state.filter).where) this.#listings.clear();
    this.state = state;
  }

  undo() {
    if (this.canUndo) {
      this.#adopt(this.#earlier.pop());
      this.changed(this.state.pick);
    }
  }

  canExpand(name) {
    return this.state.open.includes(name) || this.state.open.length < MOST_EXPANDED;
  }

  /** Collapsing an entity also folds its neighbours again. */
  toggleOpen(name) {
    const unfolded = this.state.unfolded.filter((other) => other !== name);
    if (this.canExpand(name)) this.change({ open: toggled(this.state.open, name), unfolded }, name);
  }

  hide(name) {
    this.change({ hidden: [...this.state.hidden, name], pick: this.state.subject }, null);
  }

  exclude(name) {
    const { filter, subject } = this.state;
    this.change({ filter: { ...filter, not: [...filter.not, name] }, pick: subject }, null);
  }

  /** Without a position, it unpins. */
  pin(name, position) {
    const others = this.state.pins.filter(([other]) => other !== name);
    const pin = position && [name, Math.round(position.x), Math.round(position.y)];
    this.change({ pins: pin ? [...others, pin] : others }, null);
  }

  /** Draws a chain of neighbours that starts on the canvas, and picks its last entity. */
  draw(chain) {
    const { open, shown, hidden } = this.state;
    const pick = chain.at(-1);
    const parts = {
      open: [...new Set([...open, ...chain.slice(0, -1)])].slice(0, MOST_EXPANDED),
      shown: [...new Set([...shown, pick])],
      hidden: hidden.filter((name) => !chain.includes(name)),
    };
    this.change({ ...parts, pick }, pick);
  }

  /**
   * If the exact counts outlast one request, approximate ones will do.
   * @param {string} entity
   * @returns {Promise<Listing>}
   */
  async neighbours(entity) {
    const terms = { entity, ...where(this.state.filter) };
    const exact = this.listing("neighbors", terms);
    if (!exact.answer) await exact.atLeast(FIRST_NEIGHBOURS, 1);
    const isSlow = exact.rows.length === 0 && !exact.isComplete;
    const listing = isSlow ? this.listing("neighbors", { ...terms, approximate: true }) : exact;
    return listing.atLeast(FIRST_NEIGHBOURS);
  }

  /** A question is asked once under a filter, so that the drawing keeps still. */
  listing(question, terms) {
    const key = JSON.stringify([question, terms]);
    if ([...this.#listings.values()].some((it) => it.hasExpired)) this.#listings.clear();
    const listing =
      this.#listings.get(key) ??
      new Listing(question, { ...terms, ...this.freshness }, this.signal);
    this.#listings.delete(key);
    this.#listings.set(key, listing);
    if (this.#listings.size > MOST_LISTINGS)
      this.#listings.delete(this.#listings.keys().next().value);
    return listing;
  }
}
