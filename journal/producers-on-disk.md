# Idle producers move to disk, and only the leader reads them

- **Decision:** A shard keeps recent producers in memory, and spills the longest idle to sorted files. The leader looks up any other producer there, and logs what it found.
- **Stands:** Yes.
- **Evidence:** Before and after. The other options were computed and not built.
- **Repeat:** `ProducerWeekTest` and `ManyProducersIT`. For the full size, run `bin/simulate 1 1` to build, and then `java -Xmx8g -cp "server/target/test-classes:server/target/classes:$(<server/target/classpath)" io.ringstream.simulation.ProducerWeek DIR`.

## The problem

The project's clients take a random producer name at every start, as the documents advise. Release 0.2.1 kept each name in memory for one week more than the cluster has shards, and a full table refused new names.
On four nodes of 2 GB, 40,000 sensors restarted once, 29,838 of them got `too_many_producers`, and the status said that nothing needed doing.

The target is 40,000 sensors that restart daily, beside 1,000 machines that run `send` from cron every minute, on four nodes of 1 GB. A retry must get its first watermark for a week, and a known sequence with another body must get 409.

| Senders | Names in a week | Batches to remember | On each of four nodes |
|---|--:|--:|--:|
| Cron, with one batch for each run | 10,080,000 | 10,080,000 | 7,560,000 |
| Sensors, with their newest 64 batches | 280,000 | 17,920,000 | 13,440,000 |

A node has 93 MiB of heap for this, which is 4.7 bytes for each of its 21 million batches. My first guess was that the names from cron were the problem. The sensors have 3% of the names and 64% of the batches.

## The options

| Option | Bytes for each batch | On each node | Outcome |
|---|---|--:|---|
| The old table, kept for only one week | 184 for cron, 34 for a sensor | 1.8 GB of heap | It does not fit, and every snapshot would hold the week. |
| Packed arrays, with 64 bits of the name's hash, 32 of the body's and 32 of the watermark | 17 for cron, 8.5 for a sensor | 243 MB of heap | It does not fit either, and it weakens both hashes. |
| Evict the longest idle when the table is full | None | 93 MiB | Retries would count twice after a few hours. |
| Clients keep their names | None | | Sensors that follow the old documents would still be locked out. |
| Files that every replica reads as it applies the log | 40 on disk | 0.84 GB of disk | A follower with a missing or damaged file could not apply the log. |
| **Files that only the leader reads** | 40 on disk, and one byte of heap for each name | 0.84 GB of disk, 8 MB of heap | Chosen. |

Rows of varying length would cost a sensor 25 bytes for each batch. Rows of a fixed 40 bytes need no index, because an interpolation search finds a hashed key in about three reads, and they fit the paged files that the forest already has.

## How it works

- **The table in memory** is replicated state, as before. It holds 24 MB on each replica. A batch of a producer that is in it touches no file.
- **A spill** writes the longest idle producers to one file, when the table is too large, and every six hours for those that have been idle that long. The leader puts the table's limit into each entry, and names break ties, so all replicas make the same spills. A snapshot holds only the table and the number of each day's first spill.
- **A producer that returns** is looked up by the leader, which puts its whole record into the entry. The entry also says how many spills the lookup covered. If another spill came in between, or the lookup met damage, no replica saves the batch, and the sender gets 503.
- **Each replica merges its files** at its own pace, within one day only. A file that is missing or damaged is fetched from any replica that has one covering that spill. Until then the replica does not count as complete.
- **The clock** is the sum of the monotonic time that leaders measured between entries, and one entry adds ten minutes at most. A day's files expire after eight further days. The extra day covers a clock that is slewed, and 144 jumps.
- **Old tables** are read as they are, and then spill. Entries that an earlier release logged are replayed with its own rule for expiry, or two replicas with different snapshots could store different links.

## Measurements

**Ten simulated days at full size,** in one run of 39 minutes on a busy machine. Four simulated nodes had the settings of a real one, and wrote real files. One token brought 14.8 million names. Each sensor sent 64 batches a day, which leaves as much to remember as any higher rate.
The counts below are running totals. No name was refused, every retry got its first watermark, and the count of links was exact after each day. About a third of the retries came exactly a week after their batch.

| Day | Batches | Retries | Files on one node | Snapshot of one shard | Fault after that day |
|--:|--:|--:|--:|--:|---|
| 1 | 4,000,000 | 2,928 | 55 MB in 7 | 7.3 MB | All nodes lose power. |
| 2 | 8,000,000 | 11,508 | 176 MB in 11 | 7.3 MB | The monotonic clock jumps by a year. |
| 3 | 12,000,000 | 25,884 | 297 MB in 14 | 7.1 MB | One disk is emptied, and another after each of the next three days. |
| 7 | 28,000,000 | 139,945 | 778 MB in 30 | 7.2 MB | Files on one node are damaged ten times. |
| 8 | 32,000,000 | 219,788 | 897 MB in 32 | 7.1 MB | All nodes lose power. |
| 9 | 36,000,000 | 299,878 | 964 MB in 31 | 7.0 MB | |
| 10 | 40,000,000 | 379,984 | 964 MB in 30 | 7.2 MB | |

The simulated nodes share one heap, so this run does not show a node's memory. A simulated power cut does not tear these files either, which a unit test does instead. `ProducerWeekTest` is the same run at a five-hundredth of the size, and took 11 s.

**40,000 sensors restart,** against four real nodes of 1 GB on two cores. In each start, a sensor sent up to four batches in two minutes.

| Release | Start | Sensors locked out |
|---|--:|--:|
| 0.2.1 | 1 | 0 |
| 0.2.1 | 2 | 37,075 |
| This design, on the same folders | 3 | 0 |
| This design | 4 | 0 |

Four batches that 0.2.1 had saved kept their watermarks, the final count of 509,776 links was exact, and no node held more than 536 MiB. These names still fitted in memory, so `ManyProducersIT` is what shows the files on real processes.
Both releases closed many connections, because a node of 1 GB holds about 10,000, and the slowest batches took up to two minutes.

**An ordinary batch** takes six lookups in a hash map at its leader, as before. One node at 625 small batches a second used 23.9% and 23.4% of a core with 0.2.1, and 23.6% and 23.2% now. That is two runs of each, side by side, and the new build had other changes too.

## What I got wrong on the way

- I first meant to write small files and never merge them. With more busy producers than the table holds, every batch would then write a record of 640 bytes that is never reclaimed: 35 GB a day for each shard, at 625 batches a second. Protecting returned producers from eviction only moved the refusals elsewhere. Merging keeps one record of a producer for each day, so too many busy producers now cost time and are not refused.
- I also meant the memory for Bloom filters to be the limit on names. But a run of `send` with four batches reaches all four shards, which needs 35 MB of filters on each node. Now a file that gets no filter is simply read.
- Sorting the whole table for each spill took 24% of the samples in a profile of the full-size run. A heap now yields only the producers that leave.

## What remains

A shard accepts 40 million new names in nine days, because no cut can free these files. The target uses 9% of that, or 33% if every run sends four batches.

If no replica has a sound copy of a file, the shard answers 503 where it cannot tell, until the file expires or the operator sets `trust-disk`. Guessing would count batches twice.

The leader reads the files on its main loop. That is about 17 new names a second in the whole cluster at the target, but I did not measure it with a cold page cache.

The files do not depend on the number of shards. When that can grow, a retry must still be checked at its old shard, and `RetryCheck.onArrival` answers that without writing anything.
