# Filtering the index after a cut

- **Decision:** a purge filters the index's runs while they serve questions. Late links have their own file in each run, and each file counts the links of its buckets.
- **Stands:** yes.
- **Evidence:** before and after, in single runs on a busy machine with a warm page cache. The rivals were only reasoned about.
- **Repeat it:** as for [the segments](late-links.md). `IndexPurgeTest` compares a filtered index with a new one, and `QuestionsThroughPurgeIT` asks throughout.

## The problem

Every run's time range held a late link that the weekly cut might drop. So every cut indexed all links again, even one that matched nothing. After 10 µs a link the old runs were deleted anyway,
on all three replicas at about the same time. Under load, searches then gave no names for minutes.

## Options

| Option | Why not, or why |
|---|---|
| Leave the runs, since readers check each hit | A dropped name would stay on the disk. |
| Record what the segments' purge drops | The record must survive a crash. It also misses links that a gap's repair left out, and those in a copied run. |
| **Count each bucket's links, and compare with the segments** | It needs no record. Links are only ever dropped, so an equal count means no change. |

## How it works

- Counting reads the run's segments, but unpacks only a chunk that lies on both sides of the run's limit for late links.
- A file whose counts hold is not touched. Otherwise its changed buckets are left out, their surviving links are indexed again, and the two are merged. If under a quarter of its links are in unchanged buckets, the old file is not read. That quarter is a guess.
- A second key has no buckets, and sorts before its name. So a first pass sorts the second keys of the names that lose all buckets, and the merge deletes those.
- There is no deadline. A run is deleted only if it is damaged, lies over a gap, or has no room to be filtered.
- Runs of 0.2.1 have no counts, so every vacant position counts as a change. They serve, and can be filtered, until the indexer has replaced them in idle time. That took 569 s of CPU for 300 million links.

## Results

The same cuts as in [the segments' notes](late-links.md).

| | 0.2.1 | Filtered | Filtered, with smaller runs, the next week |
|---|--:|--:|--:|
| Index written | 1,504 MB, and its merges later | 624 MB | 53 MB |
| Of that, late files | | 1.7 MB | 1.2 MB |
| Index afterwards | 1,305 MB in 1,525 runs | 829 MB in 13 | 703 MB in 22 |
| Segments and index written, of all that survives | 105% | 20% | **2.9%** |

On this idle node 0.2.1 met its deadline, so all searches were complete in both versions.

## Wrong guesses

- Filtering was expected to be enough. But one run had 243 of the 300 million links, and the cut's limit lay in it. A run of over 67 million positions may now cover only a third of a replica's links.
  The price is more runs for each question to open, between about 250 and 730 million links a shard: 22 against 13 here. Its effect on questions was not measured.

## Indexing again only once

A cut that takes a link from most buckets, such as one by sensor or kind, costs as much as indexing again. That was 74% of a purge's CPU, and each replica did it for itself.

A follower now leaves such a run to the replica that indexes, and copies the result (`AwaitedCopies`). Its old run serves until then. It filters the run itself if the other replica is silent or
too slow, has divided the links differently, or sends a copy that fails. Runs that are only partly changed are still filtered by each replica.
That took [a test with nine such cuts](background-work.md) from 383 to 290 s, in one run each. It was not measured on a large store.

Deleting the follower's run at once would be simpler. But searches would then be incomplete if the indexing replica failed.

## Reading only the side files

Counting read the main files of young segments, which was most of the 19 GB that a full shard's purge read. If a cut cannot touch the times of a run's links that came on time, it now counts only the late ones, from the side files.
Questions about old times and the late files of the pair counts read the same way. [The figures at full size](full-size.md) show the effect.
