// Works out which entities are drawn, and where. It touches nothing, and is the same every time.
// Each entity hangs from the one that brought it in, a row for each leaf, so every name is legible.
import { shorten } from "../look/layouts.js";
import { compareNames, number } from "../text.js";

/** More new neighbours than this fold into one node. */
const USUAL_BRANCHES = 10;
const MOST_UNFOLDED = 2500;

/** More leaves than this are set in several columns. */
const LONGEST_COLUMN = 40;

/** More edges across the tree than this would cover the names, so they are drawn faintly. */
const MOST_CLEAR_ACROSS = 8;
const ROW = 22;
const GUTTER = 84;
const SYMBOL = 12;
const CHAR_WIDTH = 7;
const LABEL_CHARS = 34;

/**
 * `lists` has the Listing of neighbours of each open entity. A place has a `name`, or else it is
 * the `fold` of that entity. Each edge joins the places `from` and `to`. An edge of the kind "spoke"
 * leads to a leaf in a block of columns.
 */
export function arrange(state, lists) {
  const { places, roots } = choose(state, lists);
  places.forEach(formBlock);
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
    drawn
      .sort((a, b) => compareNames(a.entity, b.entity))
      .forEach(({ entity }) => add(entity, place));
    list.rows.forEach(({ entity }) => listed.add(entity));
    if (drawn.length < fresh.length || !list.isComplete) {
      const label = `+${number(fresh.length - drawn.length)}${list.isComplete ? "" : " or more"}`;
      addFold(place, label);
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
 * The neighbour with most links comes first, and then those that two expanded entities share. Then
 * hosts, domains and accounts take turns, newest contact first, so that a scan of 250 hosts does
 * not crowd out one logon.
 */
function mostTellingFirst(rows, shared) {
  const firsts = new Map(rows.map((row) => [row, Date.parse(row.first)]));
  const newest = rows.toSorted((a, b) => firsts.get(b) - firsts.get(a));
  const turns = new Map();
  for (const alike of Map.groupBy(newest, (row) => row.entity.split(":")[0]).values()) {
    alike.forEach((row, turn) => turns.set(row, turn));
  }
  const busiest = rows.reduce((a, b) => (b.links > a.links ? b : a), { links: 1 });
  const rank = (row) => (row === busiest ? 2 : Number(shared.has(row.entity)));
  return newest.sort((a, b) => rank(b) - rank(a) || turns.get(a) - turns.get(b));
}

/** The box that these places and their labels take up. */
export function boxAround(places) {
  let [x1, y1, x2, y2] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const place of places) {
    [x1, x2] = [Math.min(x1, place.x - SYMBOL), Math.max(x2, place.x + SYMBOL + labelWidth(place))];
    [y1, y2] = [Math.min(y1, place.y - SYMBOL), Math.max(y2, place.y + SYMBOL)];
  }
  return { x1, y1, x2, y2, w: x2 - x1, h: y2 - y1 };
}

function labelWidth(place) {
  return CHAR_WIDTH * place.label.length;
}

/** Many leaves become a block of columns. The entity's fold heads it, and stands for their edges. */
function formBlock(place) {
  const leaves = place.children.filter((child) => !child.fold && child.children.length === 0);
  if (leaves.length <= LONGEST_COLUMN) return;
  leaves.forEach((leaf) => (leaf.isInBlock = true));
  if (!place.children.at(-1).fold) addFold(place, "");
  const fold = place.children.at(-1);
  fold.label = `${number(leaves.length)} below${fold.label && ", and "}${fold.label}`;
}

function addFold(place, label) {
  place.children.push({ fold: place.name, label, parent: place, children: [] });
}

/** Each entity's branches have rows of their own, so they can begin right after its label. */
function position(roots) {
  let rows = 0;
  const put = (place, x) => {
    const next = x + labelWidth(place) + GUTTER;
    const block = place.children.filter((child) => child.isInBlock);
    const branches = place.children.filter((child) => !child.isInBlock);
    branches.forEach((child) => put(child, next));
    const height = Math.ceil(Math.sqrt(7 * block.length));
    const width = Math.max(0, ...block.map(labelWidth)) + GUTTER / 2;
    block.forEach((leaf, index) => {
      leaf.x = next + 2 * SYMBOL + Math.floor(index / height) * width;
      leaf.y = ROW * (rows + (index % height));
    });
    rows += height;
    const middle = branches[Math.floor((branches.length - 1) / 2)];
    Object.assign(place, { x, y: middle ? middle.y : ROW * rows++ });
  };
  for (const root of roots) {
    put(root, 0);
    rows++;
  }
}
