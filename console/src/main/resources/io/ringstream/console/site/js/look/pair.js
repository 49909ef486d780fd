// Whether two entities are connected, and the evidence.
import { lookAt } from "../address.js";
import { ask } from "../api.js";
import { el } from "../dom.js";
import { entity, figure, name, note, panel, stamp } from "../parts.js";
import { count, quote } from "../text.js";
import { answered } from "./answered.js";
import { drawChain } from "./drawing.js";
import { linksPanel, orderLink } from "./links.js";
import { unknownPanel } from "./unknown.js";

const MOST_LINKS = 200;

export function pair(a, b, freshness, signal) {
  return answered("Path", async () => {
    const chain = await ask("path", { a, b, limit: MOST_LINKS, ...freshness });
    if (chain.unknown.length > 0) {
      const instead = (typed, meant) => lookAt(a === typed ? meant : a, b === typed ? meant : b);
      return unknownPanel(chain.unknown, chain, instead);
    }
    if (!chain.connected) return apart(a, b, chain, freshness);
    if (a === b)
      return panel("Connected", stamp(chain), note("These are one and the same entity."));
    const steps = walk(a, chain.links);
    const drawing = drawChain(steps, signal);
    const length = `${chain.truncated ? "more than " : ""}${count(steps.length, "link")}`;
    const tag = orderLink("Tag these links", { kind: "tagging", where: exactly(chain.links) });
    return [
      panel(
        `Connected by ${length}`,
        stamp(chain),
        drawing.element,
        note(
          "This is one chain of evidence. There may be others, and shorter ones.",
          chain.truncated && " Only its beginning is shown.",
        ),
      ),
      linksPanel(steps, drawing, tag),
    ];
  });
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

function apart(a, b, chain, freshness) {
  const side = (end) =>
    answered("Group", async () => {
      const found = await ask("group", { entity: end, ...freshness });
      const body =
        found.group === null
          ? note("No link in the graph names ", name(end), ".")
          : el(
              "dl.figures",
              {},
              figure("Entity", entity(end)),
              figure("Group", count(found.size, "member"), name(found.group)),
            );
      return panel(found.group === null ? "Unknown entity" : "Group", stamp(found), body);
    });
  const unless =
    chain.mutes.length > 0 && `, leaving aside the links muted by ${chain.mutes.join(", ")}`;
  return [
    panel(
      "Not connected",
      stamp(chain),
      note("No chain of links joins ", name(a), " to ", name(b), unless, "."),
    ),
    el("div.columns", {}, side(a), side(b)),
  ];
}
