# Paths in order use the same search from both ends

- **Decision:** `directed` and `time_ordered` are a rule of the existing breadth-first searches, which keep the earliest arrival at each entity.
- **Still stands:** yes.
- **Evidence:** reasoned, compared with a plain model, and timed once. No rival was built.
- **Repeat:** `ChainRuleTest` has the comparison. No command repeats the timings.

## The problem

Of 214 paths in real logs, only 97 respected time and direction, though for 87 more such a path existed.

A plain breadth-first search cannot find them. A longer chain may reach an entity earlier than the shortest does, and so open links that the shortest arrives too late for.

## The options

| Option | Cost | Verdict |
|---|---|---|
| Read all links in the order of their times | One pass over every stored link, and a merge of all shards | It gives the earliest arrival and not the fewest hops, and cannot use the index. |
| Search over pairs of an entity and a time | One state for each link of a hub | It is the test's model. |
| By levels, keeping each entity's earliest arrival | One state for each entity, which is expanded again only if its arrival improves | Chosen for `reach`. |
| The same from both ends | The side of the target keeps latest departures | Chosen for `path`. |

The backward side negates its times, so one comparison serves both. Without `time_ordered` every arrival is 0, and the code is the plain search.
A shard sends only the earliest usable link to each neighbour, so a reply has no more rows than before.
The lower bound is that of a plain path: each level must read the chunks that name its frontier.

## What was measured

Three nodes of 1 GB ran on an overloaded machine, so the times are rough. Each cell has the median and the slowest path, in milliseconds.

| Graph | Plain | Directed | In time order | Both |
|---|---|---|---|---|
| 58,471 links of public logs, 48 paths | | 65, 259 | 82, 296 | 40, 237 |
| A view of 4,981 of those, 48 paths | | 32, 75 | 37, 94 | 30, 64 |
| 1.5 million skewed links among 300,000 names, 12 paths | 204, 364 | 888, 1,401 | 637, 1,526 | 274, 1,884 |

No search gave up. In the first two rows, all 288 paths and 48 reaches matched a separate model. The last row was not checked, and its last cell found no chains.

## What is left

Ordered paths on the large graph take up to four times as long as plain ones. That was not profiled. One likely cause is that a shard reads on after it has found a link between the frontiers,
because it does not know the far side's departures. Sending those would let it stop.

A row's `via` cannot always be exactly one hop nearer when times must be in order. The entity before it may have a shorter chain of its own, which arrives too late.

`reach` gives at most 10,000 links, and on real DNS logs repeats fill that. One row for each pair would go further.
