// What an investigation consists of, and its address. A state is never changed, only replaced.
import { address } from "../address.js";
import { readRule } from "../look/chain-rule.js";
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
 * - `edge`: the two ends of the picked edge, whose links are listed, or nothing.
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
    edge: strings(terms.edge),
    filter: readFilter(terms),
    view: terms.view,
    stale: terms.stale,
  };
}

/** The question of the Reach tab, from a term such as `reach=2-50-directed`. */
export function readReach(terms) {
  const [hops, degree, ...rules] = (terms.reach ?? "").split("-");
  const rule = readRule(Object.fromEntries(rules.map((name) => [name, true])));
  return { hops: Number(hops) || 2, max_degree: Number(degree) || 50, ...rule };
}

/** `reach` is the question of the Reach tab, if that is open. */
export function stateAddress(state, reach) {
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
    edge: listTerm(state.edge),
    reach: reach && [reach.hops, reach.max_degree, ...Object.keys(readRule(reach))].join("-"),
  });
}
