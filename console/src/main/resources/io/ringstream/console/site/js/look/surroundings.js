// Chooses the part of a spanning tree that fits the screen with every name legible. Touches nothing.

const MOST_ROWS = 20;
const MOST_DEPTH = 4;
const USUAL_BRANCHES = 5;

/** Each entity's neighbours, and the link to each. */
export function neighbours(links) {
  const all = new Map();
  const join = (from, to, link) => all.set(from, (all.get(from) ?? new Map()).set(to, link));
  for (const link of links) {
    join(link.src, link.dst, link);
    join(link.dst, link.src, link);
  }
  return all;
}

/**
 * The entities nearest to the subject, nearest first. Each has its `name`, the `link` that leads to
 * it, its `depth`, its `children`, and how many more it has that are `hidden`.
 */
export function surroundings(links, subject) {
  const all = neighbours(links);
  if (links.length <= MOST_ROWS) return explore(all, subject, Infinity, Infinity);
  // A hub is held to a few branches, or it would be all there is to see, unless it is all there is.
  const deep = explore(all, subject, USUAL_BRANCHES, MOST_DEPTH);
  const rows = deep.filter((place) => place.children.length === 0).length;
  return rows === MOST_ROWS ? deep : explore(all, subject, MOST_ROWS, MOST_DEPTH);
}

function explore(all, subject, branches, depth) {
  const places = [{ name: subject, depth: 0 }];
  const reached = new Set([subject]);
  let rows = 1;
  for (const place of places) {
    const onward = [...(all.get(place.name) ?? [])].filter(([name]) => !reached.has(name));
    onward.sort(([a], [b]) => all.get(b).size - all.get(a).size);
    // A first child shares its parent's row.
    const room = place.depth < depth ? Math.min(branches, MOST_ROWS - rows + 1) : 0;
    place.children = onward
      .slice(0, room)
      .map(([name, link]) => ({ name, link, depth: place.depth + 1 }));
    place.hidden = onward.length - place.children.length;
    rows += Math.max(0, place.children.length - 1);
    place.children.forEach((child) => reached.add(child.name));
    places.push(...place.children);
  }
  return places;
}
