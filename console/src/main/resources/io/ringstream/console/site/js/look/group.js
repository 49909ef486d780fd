// One entity's group: a drawing of its surroundings, and its members page by page.
import { lookAt } from "../address.js";
import { ask } from "../api.js";
import { el } from "../dom.js";
import { button, download, entity, figure, name, note, panel, stamp, table } from "../parts.js";
import { count, number } from "../text.js";
import { answered } from "./answered.js";
import { drawTree } from "./drawing.js";
import { linksPanel } from "./links.js";
import { byEntity, surroundings } from "./surroundings.js";

const FETCHED_MEMBERS = 5000;
const PAGE_MEMBERS = 100;

export function group(subject, freshness, signal) {
  return answered("Group", async () => {
    const found = await ask("tree", { entity: subject, limit: FETCHED_MEMBERS, ...freshness });
    if (found.group === null) return unknown(subject, found);
    const approach = await wayInto(found.links, subject, freshness);
    const { near, hidden } = surroundings([...found.links, ...(approach?.links ?? [])], subject);
    const drawing = drawTree(near, hidden, subject, signal);
    return el("div.columns.group", {},
      el("div.stack", {},
        panel(`Group of ${count(found.size, "entity")}`, stamp(found), drawing.element, caption(found, near, approach)),
        linksPanel(near, drawing),
      ),
      answered("Members", (show) => members(subject, freshness, [null], show)),
    );
  });
}

/** One page of a large tree may not reach the subject, so a chain is added that leads to its hub. */
async function wayInto(links, subject, freshness) {
  const linksOf = byEntity(links);
  if (links.length === 0 || linksOf.has(subject)) return null;
  const [hub] = [...linksOf].reduce((best, next) => (next[1].length > best[1].length ? next : best));
  const chain = await ask("path", { a: subject, b: hub, ...freshness });
  const arrival = chain.links.findIndex((link) => linksOf.has(link.src) || linksOf.has(link.dst));
  return arrival < 0 ? chain : { ...chain, links: chain.links.slice(0, arrival + 1) };
}

function caption({ size }, near, approach) {
  const all = `${count(size - 1, "link")} that hold this group together`;
  return note(
    near.length < size - 1 ? `${number(near.length)} of the ${all}; +n marks some left out.` : `The ${all}.`,
    " More may be stored between its members.",
    approach && ` The way in from this entity is from watermark ${number(approach.watermark)}.`,
  );
}

function unknown(subject, found) {
  const muted = found.mutes.length > 0 && ` Links muted by ${found.mutes.join(", ")} are no part of it.`;
  return panel("Unknown entity", stamp(found),
    note("No link in the graph names ", name(subject), ". Names are compared byte for byte.", muted),
  );
}

/** `trail` has the cursor of each page up to this one. The first page has none, so it is kept. */
async function members(subject, freshness, trail, show, first) {
  const cursor = trail.at(-1);
  const terms = { entity: subject, limit: PAGE_MEMBERS, ...freshness };
  const page = cursor
    ? await ask("members", { ...terms, cursor, min_watermark: first.watermark })
    : (first ?? (await ask("members", terms)));
  const turn = (label, id, to) =>
    button(label, () => to && show(() => members(subject, freshness, to, show, first ?? page)), { id, "aria-disabled": String(!to) });
  const before = (trail.length - 1) * PAGE_MEMBERS;
  const columns = [
    ["#", (_, index) => number(before + index + 1), "number faint"],
    ["Entity", entity],
    ["", (member) => member !== subject && el("a.quiet", { href: lookAt(subject, member) }, "path"), "number"],
  ];
  return panel("Members", stamp(page),
    el("dl.figures", {}, figure("Group id", name(page.group ?? "none"))),
    table(columns, page.members),
    el("footer", {},
      el("span", { id: "page", role: "status" }, `${number(before + 1)}–${number(before + page.members.length)} of ${number(page.size)}`),
      download("members.csv", [["entity"], ...page.members.map((member) => [member])]),
      turn("Previous", "previous-page", cursor && trail.slice(0, -1)),
      turn("Next", "next-page", page.next && [...trail, page.next]),
    ),
  );
}
