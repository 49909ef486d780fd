// Chooses the part of a spanning tree that is worth drawing. Touches nothing.

const MOST_LINKS = 70;
const MOST_BRANCHES = 9;

/** Each entity's links. */
export function byEntity(links) {
  const ends = links.flatMap((link) => [[link.src, link], [link.dst, link]]);
  return new Map([...Map.groupBy(ends, ([name]) => name)].map(([name, pairs]) => [name, pairs.map(([, link]) => link)]));
}

/**
 * The links nearest to the subject, nearest first. In a large tree a hub keeps only its busiest
 * branches, or it would be all there is to see. `hidden` counts the links that each entity loses.
 */
export function surroundings(links, subject) {
  const linksOf = byEntity(links);
  const branches = links.length <= MOST_LINKS ? Infinity : MOST_BRANCHES;
  const [reached, near, hidden] = [new Set([subject]), [], new Map()];
  for (const name of reached) {
    const beyond = (link) => (link.src === name ? link.dst : link.src);
    const onward = (linksOf.get(name) ?? []).filter((link) => !reached.has(beyond(link)));
    onward.sort((a, b) => linksOf.get(beyond(b)).length - linksOf.get(beyond(a)).length);
    const taken = onward.slice(0, Math.min(branches, MOST_LINKS - near.length));
    taken.forEach((link) => reached.add(beyond(link)));
    near.push(...taken);
    hidden.set(name, onward.length - taken.length);
  }
  return { near, hidden };
}
