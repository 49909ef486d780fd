// The links of a drawing as a table, which is also how a screen reader gets at them.
import { address } from "../address.js";
import { el } from "../dom.js";
import { download, entity, name, panel, table } from "../parts.js";
import { time, touching } from "../text.js";

export function linksPanel(links, drawing, ...actions) {
  const columns = [
    ["#", (_, index) => index + 1, "number faint"],
    ["Source", (link) => entity(link.src)],
    ["Destination", (link) => entity(link.dst)],
    ["Time (UTC)", (link) => el("time", { title: link.time }, time(link.time)), "tight"],
    ["Kind", (link) => name(link.kind)],
    ["Sensor", (link) => name(link.sensor)],
    ["Sender", (link) => el("span", { title: `Received ${link.received}` }, name(link.sender))],
    ["Tags", (link) => link.tags.map((tag) => el("span.tag", {}, name(tag)))],
  ];
  const pointing = (_, index) => ({
    onmouseenter: () => drawing.point(index),
    onfocusin: () => drawing.point(index),
    onmouseleave: () => drawing.point(null),
    onfocusout: () => drawing.point(null),
  });
  // Tags go as JSON, because a tag may hold any separator.
  const rows = links.map((link) => [
    link.src,
    link.dst,
    link.time,
    link.sensor,
    JSON.stringify(link.tags),
    link.kind,
    link.sender,
    link.received,
  ]);
  const header = ["src", "dst", "time", "sensor", "tags", "kind", "sender", "received"];
  const file = download("links.csv", [header, ...rows]);
  return panel("Links", el("span.actions", {}, actions, file), table(columns, links, pointing));
}

/** Leads to the form, filled in. Nothing is ordered until someone has read it there. */
export function orderLink(label, terms) {
  return el("a.button.quiet", { href: address("orders", terms) }, `${label}…`);
}

export function muteLink(hub) {
  const id = `mute-${hub.replace(/[^A-Za-z0-9.]+/g, "-").slice(0, 64)}`;
  return orderLink("Mute", { kind: "mute", id, where: touching(hub) });
}
