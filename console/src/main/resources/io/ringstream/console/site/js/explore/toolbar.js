// What the line under the canvas says about the picked entity, fold or edge, and what it offers.
import { address, lookAt } from "../address.js";
import { el } from "../dom.js";
import { kindName, toggled } from "../look/filter.js";
import { muteLink, orderLink } from "../look/links.js";
import { button, name } from "../parts.js";
import { may } from "../permissions.js";
import { count, time, touching } from "../text.js";

const MOST_KINDS = 4;

export function entityTools(work, positionOf) {
  const { pick, subject, open, pins } = work.state;
  const isPinned = pins.some(([pinned]) => pinned === pick);
  const isOther = pick !== subject;
  return [
    name(pick),
    el(
      "span.actions",
      {},
      work.canExpand(pick) &&
        tool(
          "expand",
          open.includes(pick) ? "Collapse" : "Expand",
          "Or double-click, or Enter",
          () => work.toggleOpen(pick),
        ),
      tool("pin", isPinned ? "Unpin" : "Pin", "Keep it where it is. Dragging pins too (p)", () =>
        work.pin(pick, !isPinned && positionOf(pick)),
      ),
      isOther && [
        tool("hide", "Hide", "Take it off the canvas (h)", () => work.hide(pick)),
        tool("exclude", "Exclude", "Leave its links out of your canvas, paths and reach (x)", () =>
          work.exclude(pick),
        ),
        el("a.button.quiet", { id: "path-here", href: lookAt(subject, pick) }, "Path to here"),
      ],
      may("watch") && el("a.button.quiet", { href: address("watches", { a: pick }) }, "Watch…"),
      orderLink("Tag", { kind: "tagging", where: touching(pick) }),
      muteLink(pick),
    ),
  ];
}

export function foldTools(work, { fold }) {
  const { unfolded } = work.state;
  const toggle = () => work.change({ unfolded: toggled(unfolded, fold) }, fold);
  return [
    el("span.link", {}, "The neighbours of", name(fold), "are in the table"),
    unfolded.includes(fold)
      ? tool("fold", "Fold them", "Draw only a few", toggle)
      : tool("unfold", "Draw them", "Up to 2,500", toggle),
  ];
}

/** The kinds are known once the edge's `links` have been read. */
export function edgeSummary(edge, links) {
  const kinds = [...new Set(links?.rows.map((link) => link.kind))];
  const isPartial = links && (!links.isComplete || kinds.length > MOST_KINDS);
  const span =
    edge.first === edge.last ? time(edge.first) : `${time(edge.first)} to ${time(edge.last)}`;
  return el(
    "span.link",
    {},
    el("strong", {}, count(edge.links, "link")),
    kinds.slice(0, MOST_KINDS).map((kind) => el("span.chip", {}, kindName(kind))),
    isPartial && el("span.hint", {}, "and perhaps other kinds"),
    el("time", {}, `${span} UTC`),
    tool("show-links", "Show its links", "They are below the canvas", showLinks),
  );
}

function showLinks() {
  document.querySelector("[aria-label=Links]").scrollIntoView({ block: "nearest" });
}

function tool(id, label, title, action) {
  return button(label, action, { id, title, class: "quiet" });
}
