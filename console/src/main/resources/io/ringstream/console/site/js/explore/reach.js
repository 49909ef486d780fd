// What the chosen entity reaches within a few hops, along the links that pass the filter.
import { lookAt } from "../address.js";
import { el, fill } from "../dom.js";
import { csvButton, incomplete } from "../exports.js";
import { readRule, ruleBoxes } from "../look/chain-rule.js";
import { where } from "../look/filter.js";
import { investigate } from "../look/listing.js";
import { name, note, stamp, table } from "../parts.js";
import { explain } from "../refusal.js";
import { count } from "../text.js";
import { drawButton } from "./neighbours.js";

const MOST_ENTITIES = 500;
const MOST_EXPORTED = 10_000;

export function reachTable(work, signal) {
  const { pick, filter } = work.state;
  const body = el("div.rows");
  const field = (term, label, most) => {
    const onchange = ({ target }) => {
      if (!target.reportValidity()) return;
      work.reach = { ...work.reach, [term]: target.value };
      show();
    };
    const limits = { min: 1, max: most, required: true };
    const input = el("input", {
      name: term,
      type: "number",
      value: work.reach[term],
      ...limits,
      onchange,
    });
    return el("label.check", {}, label, input);
  };
  const reach = (limit) => {
    const terms = { entity: pick, limit, ...work.reach, ...where(filter), ...work.freshness };
    return investigate("reach", terms, signal);
  };
  const everyRow = async () => {
    const { entities, complete } = await reach(MOST_EXPORTED);
    if (!complete) throw incomplete("Ask for fewer hops, or narrow the filter.");
    const cells = (row) => [row.entity, String(row.hops), row.via ?? ""];
    return [["entity", "hops", "via"], ...entities.map(cells)];
  };
  const show = async () => {
    const asked = work.reach;
    work.updateAddress();
    fill(body, note("Asking…"));
    const content = await reach(MOST_ENTITIES).then(describe, (refusal) => explain(refusal, show));
    if (asked === work.reach) fill(body, content);
  };
  const describe = (answer) => {
    const { entities, complete } = answer;
    const via = new Map(entities.map((row) => [row.entity, row.via]));
    const chain = (entity) => (entity ? [...chain(via.get(entity)), entity] : []);
    const rows = entities.filter((row) => row.hops > 0);
    const through = (row) => row.hops > 1 && el("div.hint", {}, "through ", name(row.via));
    const path = (row) => lookAt(pick, row.entity, readRule(work.reach));
    const columns = [
      ["Hops", (row) => row.hops, "number"],
      [
        "Entity",
        (row) => [drawButton(row.entity, () => work.draw(chain(row.entity))), through(row)],
      ],
      ["", (row) => el("a.quiet", { href: path(row) }, "path"), "number"],
    ];
    return [
      note(
        `It reaches ${complete ? "" : "at least "}${count(rows.length, "entity")} without passing a hub.`,
        rows.length > 0 && csvButton("reach.csv", everyRow),
      ),
      note(stamp(answer)),
      rows.length > 0 && table(columns, rows),
    ];
  };
  show();
  return [
    el(
      "div.actions",
      {},
      field("hops", "Hops", 20),
      field("max_degree", "Stop at hubs of over", 1e6),
    ),
    ruleBoxes(work.reach, (changed) => {
      work.reach = { ...work.reach, ...changed };
      show();
    }),
    body,
  ];
}
