// One entity's group: a drawing of its surroundings, and its members page by page.
import { lookAt } from "../address.js";
import { ask } from "../api.js";
import { el } from "../dom.js";
import { button, download, entity, figure, name, note, panel, stamp, table } from "../parts.js";
import { count, number } from "../text.js";
import { answered } from "./answered.js";
import { drawTree } from "./drawing.js";
import { linksPanel } from "./links.js";
import { neighbours, surroundings } from "./surroundings.js";
import { unknownPanel } from "./unknown.js";

const TREE_PAGES = 3;
const TREE_PAGE_MEMBERS = 2000;
const PAGE_MEMBERS = 100;

export function group(subject, freshness, signal) {
  return answered("Group", async () => {
    const found = await tree(subject, freshness);
    if (found.group === null) return unknownPanel([subject], found, (_, meant) => lookAt(meant));
    const approach = found.next && (await wayInto(found.links, subject, freshness));
    const places = surroundings([...found.links, ...(approach?.links ?? [])], subject);
    const near = places.slice(1).map((place) => place.link);
    const drawing = drawTree(places, signal);
    return el(
      "div.columns.group",
      {},
      el(
        "div.stack",
        {},
        panel(
          `Group of ${count(found.size, "entity")}`,
          stamp(found),
          drawing.element,
          caption(found, near, approach),
        ),
        linksPanel(near, drawing),
      ),
      answered("Members", (show) => members(subject, freshness, [null], show)),
    );
  });
}

/** The first few pages of the spanning tree, as one answer. */
async function tree(subject, freshness) {
  const terms = { entity: subject, limit: TREE_PAGE_MEMBERS, ...freshness };
  const found = await ask("tree", terms);
  for (let pages = 1; found.next && pages < TREE_PAGES; pages++) {
    const page = await ask("tree", {
      ...terms,
      cursor: found.next,
      min_watermark: found.watermark,
    });
    found.links.push(...page.links);
    found.next = page.next;
  }
  return found;
}

/** Part of a tree may not reach the subject, so a chain is added that leads to that part's hub. */
function wayInto(links, subject, freshness) {
  const [hub] = [...neighbours(links)].reduce(
    (a, b) => (b[1].size > a[1].size ? b : a),
    [subject, new Map()],
  );
  return ask("path", { a: subject, b: hub, ...freshness });
}

function caption({ size }, near, approach) {
  if (size === 1) return note("This entity is linked only to itself.");
  const all = `${count(size - 1, "link")} that hold this group together`;
  return note(
    near.length < size - 1
      ? `${number(near.length)} of the ${all}. Look up a name with +n to follow its other branches.`
      : `The ${all}.`,
    " More links may be stored.",
    approach && ` Some are from watermark ${number(approach.watermark)}.`,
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
    button(label, () => to && show(() => members(subject, freshness, to, show, first ?? page)), {
      id,
      "aria-disabled": String(!to),
    });
  const before = (trail.length - 1) * PAGE_MEMBERS;
  const columns = [
    ["#", (_, index) => number(before + index + 1), "number faint"],
    ["Entity", entity],
    [
      "",
      (member) => member !== subject && el("a.quiet", { href: lookAt(subject, member) }, "path"),
      "number",
    ],
  ];
  return panel(
    "Members",
    stamp(page),
    el("dl.figures", {}, figure("Group id", name(page.group ?? "none"))),
    table(columns, page.members),
    el(
      "footer",
      {},
      el(
        "span",
        { id: "page", role: "status" },
        `${number(before + 1)}–${number(before + page.members.length)} of ${number(page.size)}`,
      ),
      download("members.csv", [["entity"], ...page.members.map((member) => [member])]),
      turn("Previous", "previous-page", cursor && trail.slice(0, -1)),
      turn("Next", "next-page", page.next && [...trail, page.next]),
    ),
  );
}
