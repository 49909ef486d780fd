# Reading only what a predicate can match

- **Decision:** counts, searches, views and purges ask one class, `Pushdown`, where a predicate can be true. Names go to the index, and all else to summaries that each replica writes in spare time. A purge of few links patches the index.
- **Stands:** yes.
- **Evidence:** before and after, in three alternating runs on a quiet machine. The rivals were only reasoned about. The figures for a full shard are projections.
- **Repeat it:** load `bin/bench`'s traffic into one pinned node, and time `ringstream cut --entity NAME --dry-run` and `ringstream tag`. `PushdownTest` checks the results.

## The problem

A tagging of 111 links read all 0.9 billion, in 167 s, while the index listed them in 0.07 s. Dry runs, the check of tags and purges did the same. Only times were used to skip, and one late link spoils a segment's times.

## One mechanism

`SummaryEvaluator` works out two sets of blocks for each part of a formula: where it may be true, and where it may be false. `!` swaps them, and `&&`, `||` and `?:` combine them.

| Part | What tells |
|---|---|
| `time` or `received` against a constant | The block's range. A chunk's late links are a block of their own. |
| Anything that reads only the tags, the sensor, the kind or the sender | The real evaluator, run once on each distinct word of the segment. So prefixes, patterns and `size(tags)` need no code. |
| A name equals a constant | The index, with up to eight lookups, or one for all. |
| Anything else, or whatever is missing or damaged | It may be true and false everywhere. |

A skip only ever says "no link here matches". The opposite, which would let a purge drop a chunk unread, is not used: a wrong skip leaves a link, but that would delete one.

Summaries lack the tags of taggings that are not written yet. The first tagging that changes a link sees its stored tags, though. So the links that such a tagging matches by its stored tags are simply read too.

## Where summaries come from

| Option | Why, or why not |
|---|---|
| In each chunk's header, from the gateway | Ingest pays, old segments never get one, and a reader must still read every frame: 22 s for a full shard. |
| In the index's runs | Only one replica would pay. But the index falls behind in a burst, and a purge would have to filter them. |
| Bloom filters of words | They answer only equality. |
| **A file beside each closed segment, written in spare time** | It unpacks each chunk once on each replica, about 0.1 µs a link, and nothing while the core is over 75% busy. It takes 0.35% of the segments' size. |

The file has the words themselves, so it is deleted with its segment. A purge writes the next one from the old, and unpacks only the blocks that it has changed. Otherwise every weekly cut would have cost all summaries.

## The trap: the index can lack a stored link

The first design took the index's word. But a follower copies runs from a replica that may have purged more. Such a run lacks the very name that the follower is about to purge, and the purge would have skipped it and reported success.
The run's `purgedThrough` is no help, since it is only a lower bound: a run that is built during a purge lacks links too. An older segment that is put back has the same effect.

| Option | Why, or why not |
|---|---|
| Look the names up before the cut is done | A restart loses the result. |
| Refuse such copies | It misses restored files, and the rule would live far from what relies on it. |
| **Compare the run's count of each bucket with the store's** | It needs no state. A bucket that differs is read. |

For that, and for a dry run's exact `would_keep`, a summary also has a bit for each vacant position.
Two different sets of links with the same count would pass. That takes two losses within 256 positions, one on each replica, during an interrupted purge. The index's own purge already relies on the same.

## The purge

With the segments skipped, 85% of a purge by name was the index: 17 of 20 s of CPU at 80 million links. It counted all links again, and then decoded and wrote every entry of each run that had lost one.

- The counts now come from the summaries, and only the buckets that differ are read.
- A purge remembers the first 2 MB of names that it drops. If those explain every bucket's loss, `IndexFilePatch` rewrites the leaves with those names and copies the others undecoded. After a crash, or for a large cut, the old filter runs.

Patching in place would save the copy too. But a reader that meets a half-written block would discard the run.

## Results

One node of 2 GB on one core, with 80 million links of desk traffic, a warm page cache and no ingest. Each run began with a restart and took other names.
Both versions gave the same counts, and those by name equalled the links that the index lists.

| Seconds, from the best run to the worst | `96f4163b` | `8709138c` | MB read, before and after |
|---|--:|--:|--:|
| Dry run by name, as the first request | 10.6 to 11.0 | 1.1 to 1.5 | 925, 27 |
| The same by the command, with its start | 11.1 to 11.9 | 1.6 to 1.7 | 923, 12 |
| Dry run of a sensor's hour | 6.7 to 7.7 | 0.2 | 923, 2 |
| Dry run of a tag that 0.13% of the links have | 6.1 to 6.5 | 1.3 to 1.5 | 923, 328 |
| Tagging by name, as the first request | 12.7 to 15.1 | 1.8 to 2.7 | 970, 36 |
| View of one sensor, as the first request | 12.4 to 15.2 | 3.1 to 4.8 | 752, 21 |
| Cut that drops nothing | 33 to 41 | 0.1 to 0.2 | 2,927, 1 |
| Its purge | 12 to 17 | 0.4 to 0.6 | 1,561, 3 |
| Cut of one account | 40 to 42 | 37 to 42 | the same |
| Its purge | 30 to 37 | 7.7 to 12.1 | 2,231, 993 |

The first requests are mostly the JIT compiler. After three dry runs, a tagging took 0.4 to 0.8 s at 97 million links. On a busy machine, the fourth dry run by name took 0.08 s.
There, in single runs, the patch alone took a purge's CPU from 19.7 to 8.4 s, and the index's part of it from about 16 to 0.5 s.

**No large store was measured.** The one that was meant to be had only 97 million links when its time for loading ran out.
The roofline of a search is the matching chunks, at 0.1 ms each, and one pass over the summaries, which are 45 MB for a full shard of 1.45 billion links. A warm pass took 0.04 s here, which scales to 0.7 s.
A purge took about 0.1 s for each segment that lost a link. For 100 links on three full replicas, that is 30 s, and copying their 12 GB of index about as long again. So a full node would be near a minute on an idle core with a fast disk, and over it otherwise.

The summaries' cost to ingest was not measured.

`PushdownTest` caught three planted bugs: trusting every run, ignoring unwritten taggings, and keeping a summary unchanged through a purge. `IndexPurgeTest` caught a patch that missed a name which goes on in the next leaf.

## What stands in the way

- A cut that drops a link, and every mute, still builds the forest from all links.
- A purge rewrites each segment that loses a link, and copies each such run. Both grow with the store, and are bound by the disk.
- Any cut that drops a link deletes the counts of pairs whose times it may touch, which for a cut by name is all. They are counted again in the background.
- A dry run reads all frames of a slice of 16,384 positions that has one candidate, to count the others. That is most of the 328 MB above.
- Prefixes and suffixes of names could use the index's order, and do not. Questions about links still use only names and times.

## For a table of pairs

A job on such a table needs exactly the links that it changes. `ReadFilter.changesIn` gives their positions, and `matchesIn` those of a mute that is lifted. Both take short steps and fall back to reading, so the table needs no index of its own.
`NamedPositions` finds the next witness of a pair. `CutSearcher` is the place to gather a small cut's links, since it already reads them before any build starts.
`ROAMING` in the harness has a third of its entities as anchors, and their number grows with the links.
