// The links of a drawing as a table, which is also how a screen reader gets at them.
import { address } from "../address.js";
import { el } from "../dom.js";
import { csvButton } from "../exports.js";
import { permissionFor } from "../orders/form.js";
import { entity, name, panel, table } from "../parts.js";
import { may } from "../permissions.js";
import { disarm, time, touching } from "../text.js";

/** `point` is told which row is pointed at, and `everyLink` gives those beyond the table too. */
export function linksPanel(links, { point = () => {}, everyLink, actions, footer }) {
  const columns = [
    ["#", (_, index) => index + 1, "number faint"],
    ["Source", (link) => entity(link.src), "roomy"],
    ["Destination", (link) => entity(link.dst), "roomy"],
    ["Time (UTC)", (link) => el("time", { title: link.time }, time(link.time)), "tight"],
    ["Kind", (link) => name(link.kind), "brief"],
    ["Sensor", (link) => el("span", { title: disarm(link.sensor) }, name(link.sensor)), "brief"],
    [
      "Sender",
      (link) => el("span", { title: `Received ${link.received}` }, name(link.sender)),
      "brief",
    ],
    ["Tags", (link) => link.tags.map((tag) => el("span.tag", {}, name(tag)))],
  ];
  const pointing = (_, index) => ({
    onmouseenter: () => point(index),
    onfocusin: () => point(index),
    onmouseleave: () => point(null),
    onfocusout: () => point(null),
  });
  // Tags go as JSON, because a tag may hold any separator.
  const cells = (link) => [
    link.src,
    link.dst,
    link.time,
    link.sensor,
    JSON.stringify(link.tags),
    link.kind,
    link.sender,
    link.received ?? "",
  ];
  const header = ["src", "dst", "time", "sensor", "tags", "kind", "sender", "received"];
  const file = csvButton("links.csv", async () => [header].concat((await everyLink()).map(cells)));
  return panel(
    "Links",
    el("span.actions", {}, actions, file),
    table(columns, links, pointing),
    footer && el("footer", {}, footer),
  );
}

/** Leads to the form, filled in. Nothing is ordered until someone has read it there. */
export function orderLink(label, terms) {
  const href = address("orders", terms);
  return may(permissionFor(terms.kind)) && el("a.button.quiet", { href }, `${label}…`);
}

export function muteLink(hub) {
  const id = `mute-${hub.replace(/[^A-Za-z0-9.]+/g, "-").slice(0, 64)}`;
  return orderLink("Mute", { kind: "mute", id, where: touching(hub) });
}
