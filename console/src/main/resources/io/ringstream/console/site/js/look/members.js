// The members of an entity's group, page by page.
import { lookAt } from "../address.js";
import { ask } from "../api.js";
import { el } from "../dom.js";
import { MOST_ROWS, csvButton, tooLarge } from "../exports.js";
import { button, entity, figure, name, panel, stamp, table } from "../parts.js";
import { number } from "../text.js";
import { answered } from "./answered.js";
import { Listing } from "./listing.js";

const PAGE_MEMBERS = 100;

export function membersPanel(subject, freshness) {
  return answered("Members", (show) => members(subject, freshness, [null], show));
}

async function everyMember(subject, size, freshness) {
  if (size > MOST_ROWS) throw tooLarge("export");
  const all = await new Listing("members", { entity: subject, ...freshness }).all("export");
  return [["entity"]].concat(all.map((member) => [member]));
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
    stamp(first ?? page),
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
      csvButton("members.csv", () => everyMember(subject, page.size, freshness)),
      turn("Previous", "previous-page", cursor && trail.slice(0, -1)),
      turn("Next", "next-page", page.next && [...trail, page.next]),
    ),
  );
}
