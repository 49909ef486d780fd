# What jobs cost in 0.4

- **Decision:** 0.4 reads less for taggings, dry runs, purges and cuts that drop nothing. Any other cut or mute still builds the whole forest, and **misses its target.**
- **Stands:** yes.
- **Evidence:** three alternating runs against 0.3.1 (`e6416afd`), at a 24th of a node's full share. Every figure for the full share is a projection.
- **Repeat it:** fill one node of 2 GB, let its index rest, and stop it. For each job, start a copy of its folder with `--pin`, and time the job from its order to `done`. The loader and the script are not part of the project.

Each job had a node and a core of its own, just after a start, so the times include the JIT compiler. The page cache held everything, and no links arrived.
The counts of matched links, entities and groups were the same in both versions and in all runs. No oracle checked them.

## With 60 million links of `Desk`

The host took much of the CPU in the third run of 0.4, and in no other. And 0.4 had 14 nodes side by side against 9, since [the table of pairs](table-of-pairs.md#the-verdict-for-04) ran too.

| Seconds, in the order of the runs | 0.3.1 | 0.4 |
|---|--:|--:|
| A tagging of one host, 127 links | 8.6, 8.3, 7.9 | 1.0, 1.1, 1.0 |
| A cut that drops nothing, after that | 34.9, 31.6, 29.6 | 0.5, 0.4, 0.4 |
| A cut of one account, 75 links | 27.1, 24.4, 25.2 | 27.5, 24.4, 40.1 |
| Its purge | 22.7, 22.7, 22.3 | 7.8, 7.5, 13.5 |
| A cut of a sensor's four hours | 25.7, 22.1, 21.8 | 28.1, 22.9, 38.9 |
| Muting the busiest hub | 27.9, 24.9, 24.5 | 29.4, 24.6, 41.7 |
| The weekly cut | 24.3, 21.8, 19.9 | 23.6, 21.8, 35.6 |
| The same for 16 million links of `Sprawl` | 22.6, 18.8, 17.6 | 23.2, 18.1, 32.1 |
| 20 million of `Scan` | 22.4, 16.8, 17.5 | 22.3, 18.2, 33.3 |
| 5 million of `Chains` | 23.5, 18.3, 18.4 | 25.1, 19.7, 32.9 |
| 8 million of `Pairs` | 24.7, 17.9, 18.6 | 25.5, 19.5, 34.3 |

Dry runs were timed [earlier](pushdown.md#results), and lifting a mute was not timed. A first try with 100 million links had not filled its stores in the eight minutes allowed.

## Is any cut over 10% slower?

In the two quiet runs above, none was: the worst was 9%. But the medians are up to 36% worse, because of the third. So we ran the weekly cuts again with five nodes on both sides, and with smaller stores to fit the time.

| Seconds | 0.3.1 | 0.4, at `ea139c3b` | Change of the median |
|---|--:|--:|--:|
| `Desk`, 28 million links | 11.3, 10.4, 10.9 | 10.8, 10.6, 10.8 | -1% |
| `Sprawl`, 6.4 million | 10.2, 8.8, 9.6 | 9.5, 9.6, 10.0 | 0% |
| `Scan`, 8 million | 9.5, 8.1, 8.5 | 8.5, 8.1, 8.5 | 0% |
| `Chains`, 2 million | 7.7, 7.2, 7.6 | 7.6, 7.3, 7.7 | 0% |
| `Pairs`, 3.2 million | 9.8, 8.6, 8.4 | 9.6, 8.8, 8.9 | +3% |

So on one node a build costs what it did. This says nothing of a cut beside arriving links, or of a cluster.

## The full share, projected

The build is no faster, so [the times measured for 0.3.0](full-size.md) stand: 12 minutes for any cut or mute of `Desk`, and a projected 39 for `Sprawl`. The targets were 30 s to 7 minutes.
A tagging by name adds one pass over the summaries, so about 2 s. Purging an account on three replicas is [a minute or more](pushdown.md#results).

On 64 machines, a small cut of 15 billion links took over 19 minutes, against a target of 30 s. That was one run, at `12a1c07b`. It read for 568 s beside a scan and three views, with full cores, and settled for 227 s after the scan had ended.
One reading task of 120 million links takes about 100 s on an idle one of those machines. **So no tuning of the shuffle can reach 90 s there, and only reading less can.**
Late in that build, one partition had to be written again after a machine was replaced. That took 5 reading and 38 settling tasks, and three more minutes. We did not trace why so many of their outputs were gone.

## Shortcuts that were not built

| Shortcut | Why not |
|---|---|
| A mute that matches nothing takes effect in place | The serving forest must hide its later links from an exact position on. A feeder takes its mutes from its own copy of the metadata, so one that lags would feed a muted link. Every window would have to name the jobs that it needs, or a new ring epoch would have to begin, which stops answers. |
| A small cut keeps the forest if it loses no tree link | A link is a tree link if it was the first of its name, so a cut by name always loses one. |
| A purge patches segments in place | It already rewrites only the segments and runs that lose a link. Patching would end their immutability, on which copies and backups rely. |

The next step is still [a base that shares the last one's names](solving-over-anchors.md#next), on top of the table.
