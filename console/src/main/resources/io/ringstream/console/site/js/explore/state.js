// What an investigation consists of, and its address. A state is never changed, only replaced.
import { address } from "../address.js";
import { filterTerms, listTerm, readFilter, strings } from "../look/filter.js";

/** Each is one more question when a shared address is opened. */
export const MOST_EXPANDED = 100;

/**
 * - `open`: the entities whose neighbours are drawn, in the order of their expansion.
 * - `unfolded`: those of them whose neighbours are all drawn, however many.
 * - `shown`: entities that were taken out of a fold.
 * - `hidden`: entities that are left out of the drawing, though not out of any question.
 * - `pins`: [name, x, y] of the entities that stay where they are.
 * - `pick`: the entity that the side panel describes.
 */
export function readState(terms) {
  return {
    subject: terms.a,
    open: (terms.open ? strings(terms.open) : [terms.a]).slice(0, MOST_EXPANDED),
    unfolded: strings(terms.unfolded),
    shown: strings(terms.shown),
    hidden: strings(terms.hidden),
    pins: strings(terms.pins)
      .map((pin) => pin.match(/^(-?\d{1,7}),(-?\d{1,7}),(.+)$/s))
      .filter(Boolean)
      .map(([, x, y, name]) => [name, Number(x), Number(y)]),
    pick: terms.pick ?? terms.a,
    filter: readFilter(terms),
    view: terms.view,
    stale: terms.stale,
  };
}

export function stateAddress(state) {
  const isAsAtFirst = state.open.length === 1 && state.open[0] === state.subject;
  return address("look", {
    a: state.subject,
    view: state.view,
    stale: state.stale,
    ...filterTerms(state.filter),
    open: !isAsAtFirst && JSON.stringify(state.open),
    unfolded: listTerm(state.unfolded),
    shown: listTerm(state.shown),
    hidden: listTerm(state.hidden),
    pins: listTerm(state.pins.map(([name, x, y]) => `${x},${y},${name}`)),
    pick: state.pick !== state.subject && state.pick,
  });
}
