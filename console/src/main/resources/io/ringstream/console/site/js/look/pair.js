// Whether two entities are connected, and the evidence.
import { lookAt } from "../address.js";
import { ask } from "../api.js";
import { el } from "../dom.js";
import { exportButton, incomplete } from "../exports.js";
import { badge, entity, figure, graphOf, name, note, panel, stamp } from "../parts.js";
import { count, quote } from "../text.js";
import { answered } from "./answered.js";
import { chainNoun } from "./chain-rule.js";
import { drawChain } from "./drawing.js";
import { filterTerms, where } from "./filter.js";
import { linksPanel, orderLink } from "./links.js";
import { investigate } from "./listing.js";
import { mutedPanels } from "./muted.js";
import { unknownPanel } from "./unknown.js";

const MOST_LINKS = 200;
const MOST_EXPORTED = 1000;
const MOST_TO_EXPAND = 12;

export function pair(a, b, filter, rule, freshness, signal) {
  return answered("Path", async () => {
    const terms = { a, b, limit: MOST_LINKS, ...where(filter), ...rule, ...freshness };
    const chain = await investigate("path", terms, signal);
    if (chain.unknown.length > 0) {
      const instead = (typed, meant) => lookAt(a === typed ? meant : a, b === typed ? meant : b);
      const muted = await Promise.all(
        chain.unknown.map((end) => mutedPanels(end, chain, freshness, signal)),
      );
      const others = chain.unknown.filter((_, index) => muted[index].length === 0);
      return [others.length > 0 && (await unknownPanel(others, chain, instead)), muted];
    }
    if (chain.connected === null) {
      const advice = "The search ran out of time. Exclude some hubs, or narrow the range of time.";
      return panel("Not known whether they are connected", stamp(chain), note(advice));
    }
    if (!chain.connected && Object.keys(rule).length > 0) {
      const within = terms.where ? " within your filter." : ".";
      const words = note(`No ${chainNoun(rule)} leads from `, name(a), " to ", name(b), within);
      return panel("No such chain", stamp(chain), words);
    }
    if (!chain.connected) return apart(a, b, chain, Boolean(terms.where), freshness);
    if (a === b)
      return panel("Connected", stamp(chain), note("These are one and the same entity."));
    const steps = walk(a, chain.links);
    const drawing = drawChain(steps, signal, (name) => excluding(a, b, filter, name));
    const length = `${chain.truncated ? "more than " : ""}${count(steps.length, "link")}`;
    const tag = orderLink("Tag these links", { kind: "tagging", where: exactly(chain.links) });
    const picture = exportButton("PNG", "path.png", drawing.picture);
    const everyLink = async () => {
      const all = { ...terms, limit: MOST_EXPORTED };
      const whole = chain.truncated ? await investigate("path", all, signal) : chain;
      if (whole.connected && !whole.truncated) return whole.links;
      throw incomplete(`Export the path in parts of up to ${count(MOST_EXPORTED, "link")}.`);
    };
    return [
      panel(
        `Connected by ${length}`,
        el("span.stamp", {}, stamp(chain), el("span.actions", {}, onCanvas(steps), picture)),
        drawing.element,
        note(
          chain.shortest ? badge("good", "shortest") : badge("warn", "may not be the shortest"),
          chain.shortest
            ? ` No shorter ${chainNoun(rule)} ${terms.where ? "passes your filter" : "exists"}, though others may be as short.`
            : " The search for a shorter chain ran out of time.",
          !rule.time_ordered &&
            " Each step shows one of the links between its ends, so the times need not be in order.",
          chain.truncated && " Only its beginning is shown.",
        ),
      ),
      linksPanel(steps, { point: drawing.point, everyLink, actions: tag }),
    ];
  });
}

function excluding(a, b, filter, name) {
  const href = lookAt(a, b, filterTerms({ ...filter, not: [...filter.not, name] }));
  return (
    name !== a &&
    name !== b &&
    el("a.button.quiet", { id: "exclude", href }, "Find a way around it")
  );
}

function onCanvas(steps) {
  const [open, last] = [JSON.stringify(steps.map((step) => step.from)), steps.at(-1).to];
  const href = lookAt(steps[0].from, null, { open, shown: JSON.stringify([last]), pick: last });
  return (
    steps.length <= MOST_TO_EXPAND &&
    el("a.button.quiet", { id: "on-canvas", href }, "Open on the canvas")
  );
}

/** Stored links point either way, so say from which end each is entered. */
function walk(start, links) {
  let at = start;
  return links.map((link) => {
    const from = at;
    at = link.src === from ? link.dst : link.src;
    return { ...link, from, to: at };
  });
}

function exactly(links) {
  const one = (link) =>
    `(src == ${quote(link.src)} && dst == ${quote(link.dst)} && time == timestamp(${quote(link.time)}))`;
  return links.map(one).join("\n|| ");
}

function apart(a, b, chain, isFiltered, freshness) {
  const side = (end) =>
    answered("Group", async () => {
      const found = await ask("group", { entity: end, ...freshness });
      const body =
        found.group === null
          ? note(`No link in ${graphOf(found)} names `, name(end), ".")
          : el(
              "dl.figures",
              {},
              figure("Entity", entity(end)),
              figure("Group", count(found.size, "member"), name(found.group)),
            );
      const title = isFiltered ? "Group, without your filter" : "Group";
      return panel(found.group === null ? "Unknown entity" : title, stamp(found), body);
    });
  const unless =
    chain.mutes.length > 0 && `, leaving aside the links muted by ${chain.mutes.join(", ")}`;
  return [
    panel(
      isFiltered ? "Not connected within your filter" : "Not connected",
      stamp(chain),
      note(
        `No chain of links ${isFiltered ? "that pass it " : ""}joins `,
        name(a),
        " to ",
        name(b),
        chain.view && ` in ${graphOf(chain)}`,
        unless,
        ".",
      ),
    ),
    el("div.columns", {}, side(a), side(b)),
  ];
}
