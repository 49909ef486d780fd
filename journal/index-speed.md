# A cheaper index, still sorted by name

- **Decision:** the index stays one structure that is sorted by name, in the files of 0.3.1. Its sort, merge and tables were rewritten, and a burst's links are merged less often. An index that is keyed by a hash was tried and not taken.
- **Stands:** yes.
- **Evidence:** before and after, in three alternating runs on a quiet machine. The rival was measured as a prototype of its writing half.
- **Repeat it:** `bin/bench --until-rest`, `bin/bench index`, and [the prototype](../experiments/hashed-index/README.md). `Desk` and `Scan` came from other generators.

## The problem

The index's thread took 1.2 to 1.6 µs a link in a cluster, and 3 µs or more on a scan of new domains. Rates at full speed hid that, because the index gives way and most links waited.
So `bin/bench --until-rest` came first. It waits for the index, and spreads what was left over all links.

A profile was flat by method, but not by cause. Most time went into misses of the cache, one after another, and into comparing keys that share 10 to 25 bytes.

## The roofline

On one shard of `Desk`, a chunk has 0.74 distinct names a link, 250,000 links have 0.54, and ten million have 0.24. With more hosts a site, those are 1.07, 0.87 and 0.45. Most names have a second key.
Postings under a hash, with the reading and unpacking, cost **0.19 µs a link** (0.29 on `Scan`). That is the floor for any index. Search needs sorted names too, and the best that was reached with those is **0.42** (1.27).

## The two designs

One shard of 20 million links of `Desk` and 12 million of `Scan`, at 14,000 a second, with an unseen seed. The thread's CPU in ns a link, in three runs.

| | `Desk` | `Scan` | Bytes written a link | Bytes kept |
|---|--:|--:|--:|--:|
| By name, 0.3.1 | 1,489, 1,234, 1,447 | 3,221, 2,815, 3,186 | 12.9; 54.6 | 4.0; 19.0 |
| **By name, now** | 721, 626, 653 | 1,523, 1,347, 1,505 | 8.1; 37.1 | 3.9; 19.0 |
| By hash, without search | 195, 189, 209 | 297, 289, 305 | 25.1; 36.3 | 9.9; 12.6 |
| By hash, with the names that are not among 2 million recent ones | 401, 422, 448 | 1,284, 1,212, 1,274 | 28.2; 63.9 | 11.8; 27.4 |
| Counts of pairs, 0.3.1 | 643, 529, 696 | 688, 591, 661 | | 2.2; 2.0 |
| **Counts of pairs, now** | 448, 392, 426 | 529, 447, 440 | | 2.2; 1.9 |

The rival is about 0.2 µs cheaper on both, and it alone could keep neighbours and links indexed on a full core while search lags. It lost for these reasons, which are reasoned and not measured:

- Its figure leaves out late files, counts of links, and the strong hash that a table of seen names needs. It also writes 20 to 27 more bytes a link, which two followers must copy. Coding the differences would about halve its postings, for more CPU.
- A file of names that leaves out those seen lately depends on earlier files. A purge or damage in one then spoils the others, and a search under a predicate must check names in another structure.
- A frontier of similar names shares blocks only if they are sorted by name. Under a hash, `reach` would read a block for each name and run.
- It needs 16 MB for each shard that a node indexes, and a second format beside that of 0.3.1 until an upgrade is finalized.

## Each change

From a busy machine, on `Desk`. The last three rows switch one thing off in the finished code, which took 712, 716 and 773 ns beside them.

| Change | ns a link |
|---|--:|
| A radix sort on the bits that differ, a tree of losers with offset-value codes, and reading ahead, with the same files as a result | 1,250 and 1,366 → 703; `Scan` 2,629 and 2,891 → 1,473 to 1,642 |
| Without reading ahead: tables and keys are touched in a loop of their own first, so that the misses overlap | 890, 930, 960 |
| Without longer first runs and wide merges | 827, 830, 948 |
| With the JDK's copy and compare in place of loops over longs | 558, 559, 805; later 712 and 767 against 700 and 725 |

The sort and the tree were not measured apart. Followers now also list the runs every 3 s and not every second, unless a run is due; that was not measured.

The newest links wait until there are 166,000, and 24 runs are merged at once, **only while links come fast and questions hardly read them.** Once questions have scanned the newest links twice over, which costs as much as a merge, 41,000 links and 7 runs are enough, as before.

## In a cluster

Four pinned nodes from a cold start, with 60 analysts, 25 s of warm-up and 25 s measured. No answer was wrong. These runs were before the last two corrections below.

| | Before | After |
|---|--:|--:|
| `office` at 500,000 a second: the index's thread, ns a link | 1,194, 1,133, 1,250 | 682, 714, 795 |
| All CPU until the index rests | 7,685, 6,827, 8,004 | 6,991, 6,390, 7,413 |
| Million links unindexed at the end, over one node's replicas | 9.8, 5.5, 11.1 | 5.5, 1.5, 6.6 |
| `scan` at 240,000 a second: the index's thread | 1,531, 1,421, 1,576 | 737, 627, 730 |
| All CPU until the index rests | 12,863, 11,757, 12,864 | 11,642, 12,197, 12,284 |
| Million links unindexed at the end; up to 0.6 wait by design | 1.7, 0.8, 1.6 | 0.5, 0.4, 0.5 |
| `Desk` at full speed: the index's thread | 1,374, 1,266, 1,411 | 736, 688, 775 |

The gain in all CPU is within the spread of the runs.

## Wrong guesses

- **Wide merges at all times made questions slower.** A replica had 26 runs and not 8. The medians of neighbours went from 17–21 ms to 21–37, of search from 22–26 to 30–38, and of `reach` from 84–124 to 159–267.
  So merges now wait only during an unread burst. Seven of the longer runs also exceeded the 2 million positions that may be merged before a segment closes, and that limit is now 4 million.
  With the first correction, one node on a busy machine had 17, 19 and 85 ms, beside 18, 20 and 80 for 0.3.1. That is a single run.
- The profile put a seventh of the time on copying keys, and loops over longs seemed to save it. Measured alone they saved nothing, and were taken out.
- zstd is a quarter of what is left. Its level −1 saved 7 to 8%, which is within the noise, and wrote 22 to 30% more for the followers to copy.

## What stands in the way

- The index and the pairs cost 1.1 µs on `Desk` and 1.9 on `Scan`, against 2.0 and 3.7. That is still 5 to 7 times the floor. The profile is flat.
- **At full speed the index still falls behind.** On a full core it gets a twentieth, which now builds for about 100,000 links a second of `Desk` or 50,000 of `Scan` (computed). That covers the 14,000 a node of the target's burst. A larger share would come out of ingest.
- The pairs still take a sample, a survey and their passes. Counting in the indexer's pass would keep some 30 MB a shard for a whole window. Counting on demand would make a busy entity's first question take seconds, and would only flatter benchmarks that ask none.
  Taking the survey from the index's postings might save a fifth.
- These shards are small. On a full one a link is merged once more.
