// An entity's neighbours as a table that sorts and filters. A fold opens as this table.
import { el, fill } from "../dom.js";
import { csvButton } from "../exports.js";
import { button, name, note, table } from "../parts.js";
import { explain } from "../refusal.js";
import { compareNames, count, number, rearm, time } from "../text.js";

const ROWS_AT_A_TIME = 200;
const MORE_NEIGHBOURS = 20_000;
const DAY_MILLIS = 86_400_000;
const MOST_DAYS_WITHOUT_YEAR = 180;
const COLUMNS = {
  entity: { title: "Entity", key: (_, index) => index },
  links: { title: "Links", key: (row) => row.links },
  first: { title: "First", key: (row) => Date.parse(row.first) },
  last: { title: "Last", key: (row) => Date.parse(row.last) },
};

export function neighboursTable(work, list) {
  const { pick } = work.state;
  const body = el("div.rows");
  let most = ROWS_AT_A_TIME;
  const text = el("input", {
    name: "neighbour",
    placeholder: `Filter ${list.isComplete ? "" : "a sample of "}${count(list.rows.length, "neighbour")}`,
    "aria-label": "Filter the neighbours",
    autocomplete: "off",
    oninput: () => show(),
  });
  const heading = (column) => {
    const { by, sign } = work.sorting;
    const sort = () => {
      work.sorting = { by: column, sign: by === column ? -sign : column === "entity" ? 1 : -1 };
      show();
      body.querySelector(`[data-sort=${column}]`).focus();
    };
    const arrow = by === column ? (sign > 0 ? " ↑" : " ↓") : "";
    return button(COLUMNS[column].title + arrow, sort, { class: "sort", "data-sort": column });
  };
  // The side panel is built again only for another filter, so this gives it a copy.
  const readOn = () =>
    list.atLeast(list.rows.length + MORE_NEIGHBOURS).then(
      () => work.change({ filter: { ...work.state.filter } }),
      (refusal) => fill(body, explain(refusal)),
    );
  const showMore = () => {
    most += ROWS_AT_A_TIME;
    show();
  };
  const byName = list.rows.toSorted((a, b) => compareNames(a.entity, b.entity));
  const brief = briefTime(list.rows);
  const when = (field) => (row) => el("time", { title: row[field] }, brief(row[field]));
  const show = () => {
    const { by, sign } = work.sorting;
    const [key, wanted] = [COLUMNS[by].key, rearm(text.value).toLowerCase()];
    const rows = byName
      .filter((row) => row.entity.toLowerCase().includes(wanted))
      .map((row, index) => [key(row, index), row])
      .sort(([a], [b]) => sign * (a - b))
      .map(([, row]) => row);
    const columns = [
      [heading("entity"), (row) => drawButton(row.entity, () => work.draw([pick, row.entity]))],
      [heading("links"), (row) => number(row.links), "number"],
      [heading("first"), when("first"), "number"],
      [heading("last"), when("last"), "number"],
    ];
    fill(
      body,
      !list.isComplete &&
        note(`This sorts and filters only a sample of ${count(list.rows.length, "neighbour")}.`),
      list.isApproximate &&
        note("Only some links were counted, so the counts may be low. The CSV file is exact."),
      rows.length > 0 ? table(columns, rows.slice(0, most)) : note("None."),
      el(
        "div.actions",
        {},
        rows.length > most &&
          button(`Show more of ${number(rows.length)}`, showMore, { class: "quiet" }),
        list.next !== null && button("Fetch more neighbours", readOn, { class: "quiet" }),
      ),
    );
  };
  const everyRow = async () =>
    [["entity", "links", "first", "last"]].concat(
      (await list.anew().all("neighbors")).map((row) => [
        row.entity,
        String(row.links),
        row.first,
        row.last,
      ]),
    );
  show();
  return [el("div.actions", {}, text, csvButton("neighbours.csv", everyRow)), body];
}

/** The column is narrow, so it has the part of a time in which the rows differ. */
function briefTime(rows) {
  const days = rows.flatMap((row) => [row.first, row.last].map((it) => it.slice(0, 10))).sort();
  const span = (Date.parse(days.at(-1)) - Date.parse(days[0])) / DAY_MILLIS;
  const [from, to] = span === 0 ? [11, 19] : span < MOST_DAYS_WITHOUT_YEAR ? [5, 16] : [0, 10];
  return (rfc3339) => time(rfc3339).slice(from, to);
}

export function drawButton(entity, draw) {
  return button(name(entity), draw, { class: "entity", title: "Show it on the canvas" });
}
