# Reading ahead in a shuffle

- **Decision:** a task of a bulk build keeps as few bytes in flight as before, but goes on reading its other sources while one is late. What a partition left for itself comes in replies eight times as long. Blocks are not compressed.
- **Stands:** yes.
- **Evidence:** the old and the new code ran in a model with drawn delays. The bytes of compressed blocks were measured. No real cluster has run both versions. [One later run on 64 machines](jobs-0.4.md#the-full-share-projected) had the change, but nine times the links and three views, so it cannot be compared.
- **Repeat it:** `BlockFetcherTest` shows the three rules. For the model, give its replies the delays below. `RINGSTREAM_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.io.ringstream.controller.build=debug` logs the steps of a real build.

## The problem

On 64 machines, [a weekly cut beside a scan](where-the-time-goes.md) took 164 s, while a third of each core was idle. It settled for 33 s with the build at 8% of a core, joined for 13 and wrote for 25.
The catching up takes two thirds as long as all that came before it, so a second saved in the build is 1.7 s off the cut.

Replies are [kept at 64 kB](cuts-beside-a-scan.md#short-replies), so that a round's letters do not queue behind them. That limit is about bytes in flight. But `build.BlockFetcher` used it in three more ways, none of which helps a letter:

1. **It also limited what had arrived.** Eight sources take turns in a fixed order, and one with 64 kB in hand was not asked again. So each turn took as long as the slowest of eight replies. A source replies from a thread of low priority, so that is far above the mean.
2. **The window of 32 sources moved only when its first had replied.** In a small step, a task has one short reply from each of 128 or 256 sources, and so waited for the slowest of 32, four to eight times in a row.
3. **A single source had a single short reply in flight.** A partition's names, about 75 MB there, go from its settling task to its scattering and its writing task. That is local unless one of them runs on another replica. With 128 tasks on 59 nodes, idle nodes take some in every step.

We found these by reading the code. No trace says how much of the 71 s each one caused.

## Each change by itself

One task read its input and did no work. A reply took 15 ms for each megabyte, and a log-normal time with a median of 20 ms. Replies stayed at 64 kB. Each row exercises one change, and has three seeds.

| Seconds | Spread of the delays, σ | Before | After | Most kB in flight, before and after |
|---|--:|--:|--:|--:|
| 1. A near source may have 1 MB in hand: 128 sources of 1 MB | 0.3 | 7.1, 7.1, 7.0 | 6.1, 6.2, 6.2 | 896, 896 |
| | 1 | 20.7, 21.6, 22.4 | 12.3, 13.8, 13.6 | 896, 896 |
| 2. Any 32 requests may be open, until 2 MB wait: 256 sources of 2 kB | 0.3 | 0.28, 0.27, 0.29 | 0.19, 0.18, 0.19 | 62, 62 |
| | 1 | 1.3, 1.2, 1.9 | 0.5, 0.6, 0.9 | 62, 62 |
| 3. A partition's own output gets the bytes of all eight: one source of 75 MB | 0.3 | 25.2, 25.0, 25.3 | 4.1, 4.1, 4.1 | 64, 512 |
| | 1 | 38, 38, 41 | 6.1, 5.5, 6.1 | 80, 512 |

The model has no shared core, so it cannot show a cost to freshness. The most in flight is unchanged, but the mean is nearer to it, and the same bytes pass in less time.
Small clusters already had replies of 1 MB, so the heap's limit is as it was. The third rule is not for any single source: all tasks read their labels from the one core task, which would then have 30 MB in flight.

## The roofline

The limit of 25 s in that table counts only the build's own thread. But a megabyte costs the two nodes 29 ms more, and settling brings a node about 10 MB a second, which is 29% of its core.
With a third of the core idle, **the shuffle can at most double its speed,** and a full core delays rounds. So the build's steps could fall from 106 s to about 70, and the cut to about 115 s. Anything beyond that needs fewer bytes.

## Fewer bytes: compression failed

We ran real builds with 16 shards and 128 partitions, and packed each block with zstd at level 1. The figures are what is left of the bytes, and they are exact.

| Records | `Desk`, 16 million links | `Scan`, 6.4 million | Like `bin/bench flood`, 16 million |
|---|--:|--:|--:|
| Sightings, which the settling reads | 0.86 of 153 MB | 0.82 of 245 | 0.87 of 201 |
| Weights | 0.67 of 74 | 0.73 of 103 | 0.70 of 150 |
| Labels | 0.35 of 50 | 0.53 of 69 | 0.53 of 100 |
| Members | 0.38 of 17 | 0.47 of 25 | 0.38 of 27 |

Packing and unpacking took about 4 ms a megabyte on a faster core than those machines have, and would save 4 of the 29 for sightings. Level -1 took 2 to 3 ms for nearly the same size. Sorting a block's bytes by column changed little.

**We had expected half,** since a scan's sightings all name one of few hosts. But a block has 400 records for one of 128 partitions, and so spans about 50 batches of different sites. Hardly a host is in it twice.

## Not built

| Option | Why not |
|---|---|
| More near sources, or longer replies | That is the queue that cost answers a second. |
| Two partitions for each node that is not reserved | 128 tasks on 59 nodes take three waves for the work of 2.2, so this could save a quarter of every step. But it changes where all replicas and homes lie, and one more spared node brings the third wave back. Reading the next task's input during this one's sort would be the sturdier cure. |
| A faster catching up | Its rounds already double a serving round. |
| Starting the ring before the base is copied | It would hide 17 s, and save 28. A lost node could then take the only copy from under a running ring, which no test covers. |
