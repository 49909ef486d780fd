// Works out which entities are drawn, and where. It touches nothing, and is the same every time.
// Each entity hangs from the one that brought it in, a row for each leaf, so every name is legible.
import { shorten } from "../look/layouts.js";
import { number } from "../text.js";

/** More new neighbours than this fold into one node. */
const USUAL_BRANCHES = 10;
const MOST_UNFOLDED = 2500;

/** More leaves than this are set in several columns. */
const LONGEST_COLUMN = 40;

/** More edges across the tree than this would cover the names, so they are drawn faintly. */
const MOST_CLEAR_ACROSS = 8;
const ROW = 22;
const GUTTER = 92;
const CHAR_WIDTH = 7;
const LABEL_CHARS = 34;
const NAMES = new Intl.Collator("en", { numeric: true });

/**
 * `lists` has the Listing of neighbours of each open entity. A place has a `name`, or else it is
 * the `fold` of that entity. Each edge joins the places `from` and `to`.
 */
export function arrange(state, lists) {
  const { places, roots } = choose(state, lists);
  position(roots);
  for (const [name, x, y] of state.pins) {
    if (places.has(name)) Object.assign(places.get(name), { x, y, isPinned: true });
  }
  const folds = [...places.values()].flatMap((place) => place.children.filter((it) => it.fold));
  const edges = new Map(
    folds.map((to) => [JSON.stringify([to.fold]), { from: to.parent, to, kind: "branch" }]),
  );
  for (const [name, list] of lists) {
    for (const neighbor of places.has(name) ? list.rows : []) {
      const [from, to] = [places.get(name), places.get(neighbor.entity)];
      const key = to && JSON.stringify([name, neighbor.entity].sort());
      if (to && (!edges.has(key) || to.parent === from)) {
        const kind = to.parent !== from ? "across" : to.isInBlock ? "spoke" : "branch";
        edges.set(key, { from, to, kind, ...neighbor });
      }
    }
  }
  const across = [...edges.values()].filter((edge) => edge.kind === "across");
  if (across.length > MOST_CLEAR_ACROSS) {
    across.filter((edge) => edge.from !== edge.to).forEach((edge) => (edge.kind = "faint"));
  }
  return { places: [...places.values(), ...folds], edges };
}

function choose(state, lists) {
  const [places, roots, listed] = [new Map(), [], new Set()];
  const hidden = new Set([...state.hidden, ...state.filter.not]);
  const wanted = new Set([...state.open, ...state.shown, ...state.pins.map(([name]) => name)]);
  const add = (name, parent) => {
    const label = shorten(name, LABEL_CHARS);
    const place = { name, label, parent, children: [], isOpen: lists.has(name) };
    places.set(name, place);
    (parent?.children ?? roots).push(place);
    return place;
  };
  const expand = (place) => {
    const list = lists.get(place.name);
    const fresh = mostTellingFirst(
      list.rows.filter(({ entity }) => !places.has(entity) && !hidden.has(entity)),
      listed,
    );
    const usual = fresh.length <= USUAL_BRANCHES + 2 ? fresh.length : USUAL_BRANCHES;
    const room = state.unfolded.includes(place.name) ? MOST_UNFOLDED : usual;
    const drawn = fresh.filter(({ entity }, index) => index < room || wanted.has(entity));
    drawn.sort(byName).forEach(({ entity }) => add(entity, place));
    list.rows.forEach(({ entity }) => listed.add(entity));
    if (drawn.length < fresh.length || !list.isComplete) {
      const label = `+${number(fresh.length - drawn.length)}${list.isComplete ? "" : " or more"}`;
      place.children.push({ fold: place.name, label, parent: place, children: [] });
    }
  };
  for (const name of [state.subject, ...state.open, ...state.pins.map(([pinned]) => pinned)]) {
    if (name === state.subject || !hidden.has(name)) {
      const place = places.get(name) ?? add(name, null);
      if (place.isOpen && !place.isExpanded) expand(Object.assign(place, { isExpanded: true }));
    }
  }
  return { places, roots };
}

/**
 * Neighbours that two expanded entities share come first. Then hosts, domains and accounts take
 * turns, newest contact first, so that a scan of 250 hosts does not crowd out one logon.
 */
function mostTellingFirst(rows, shared) {
  const newest = rows.toSorted((a, b) => Date.parse(b.first) - Date.parse(a.first));
  const turns = new Map();
  for (const alike of Map.groupBy(newest, (row) => row.entity.split(":")[0]).values()) {
    alike.forEach((row, turn) => turns.set(row, turn));
  }
  return newest.sort(
    (a, b) => shared.has(b.entity) - shared.has(a.entity) || turns.get(a) - turns.get(b),
  );
}

function byName(a, b) {
  return NAMES.compare(a.entity, b.entity);
}

function position(roots) {
  const widths = [];
  const measure = (depth) => (place) => {
    widths[depth] = Math.max(widths[depth] ?? 0, CHAR_WIDTH * place.label.length + GUTTER);
    place.children.forEach(measure(depth + 1));
  };
  roots.forEach(measure(0));
  let rows = 0;
  const put = (place, depth, x) => {
    const leaves = place.children.filter((child) => child.children.length === 0);
    const block = leaves.length > LONGEST_COLUMN ? leaves : [];
    block.forEach((leaf) => (leaf.isInBlock = true));
    const branches = place.children.filter((child) => !child.isInBlock);
    branches.forEach((child) => put(child, depth + 1, x + widths[depth]));
    const height = Math.ceil(Math.sqrt(7 * block.length));
    block.forEach((leaf, index) => {
      leaf.x = x + widths[depth] + Math.floor(index / height) * (widths[depth + 1] - GUTTER / 2);
      leaf.y = ROW * (rows + (index % height));
    });
    rows += height;
    const middle = branches[Math.floor((branches.length - 1) / 2)] ?? block[height >> 1];
    Object.assign(place, { x, y: middle ? middle.y : ROW * rows++ });
  };
  for (const root of roots) {
    put(root, 0, 0);
    rows++;
  }
}
