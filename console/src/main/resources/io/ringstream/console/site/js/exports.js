// Files that the console saves. An export is whole, or it is refused: it is never cut short.
import { Refusal } from "./api.js";
import { el } from "./dom.js";
import { whileCurrent } from "./graph-version.js";
import { button, inform } from "./parts.js";
import { explain } from "./refusal.js";
import { csv, number } from "./text.js";

/** A tab holds all rows in memory. The commands stream, and have no limit. */
export const MOST_ROWS = 500_000;

export function tooLarge(command) {
  return new Refusal({
    title: "This is too large for a browser",
    status: 413,
    code: "too_large",
    detail: `It has over ${number(MOST_ROWS)} rows. The command "ringstream ${command}" streams any number.`,
  });
}

export function incomplete(advice) {
  return new Refusal({
    title: "This list is not complete",
    code: "incomplete",
    detail: `A file would lack some rows. ${advice}`,
  });
}

/** `produce` may take its time, and gives a Blob. */
export function exportButton(label, file, produce) {
  const save = async ({ currentTarget: self }) => {
    self.setAttribute("aria-disabled", "true");
    try {
      const href = URL.createObjectURL(await whileCurrent(produce));
      el("a", { href, download: file }).click();
      setTimeout(() => URL.revokeObjectURL(href), 10_000);
    } catch (refusal) {
      inform("Nothing was saved", explain(refusal));
    } finally {
      self.removeAttribute("aria-disabled");
    }
  };
  return button(label, save, { class: "quiet", "aria-label": `Download ${file}` });
}

export function csvButton(file, rows) {
  return exportButton("CSV", file, async () => new Blob([csv(await rows())], { type: "text/csv" }));
}

/** An edge has the two names as `a` and `b`, and `links`, `first` and `last`. */
export function graphml(names, edges) {
  const ids = new Map(names.map((name, index) => [name, `n${index}`]));
  const key = (id, of, type) =>
    `<key id="${id}" for="${of}" attr.name="${id}" attr.type="${type}"/>`;
  const data = (id, value) => `<data key="${id}">${escapeXml(String(value))}</data>`;
  const lines = [
    '<?xml version="1.0" encoding="UTF-8"?>',
    '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">',
    key("label", "node", "string"),
    key("links", "edge", "long"),
    key("first", "edge", "string"),
    key("last", "edge", "string"),
    '<graph edgedefault="undirected">',
  ].concat(
    names.map((name) => `<node id="${ids.get(name)}">${data("label", name)}</node>`),
    edges.map(
      ({ a, b, links, first, last }) =>
        `<edge source="${ids.get(a)}" target="${ids.get(b)}">${data("links", links)}${data("first", first)}${data("last", last)}</edge>`,
    ),
    "</graph></graphml>\n",
  );
  return new Blob([lines.join("\n")], { type: "application/xml" });
}

function escapeXml(text) {
  return text
    .replace(/[\0-\x1f\ufffe\uffff]/g, "\ufffd")
    .replace(/[^ -~]|[<>&]/gu, (char) => `&#${char.codePointAt(0)};`);
}
