# Indexing a shard once

- **Decision:** one replica builds and merges a shard's index, and the others copy its runs. A question avoids a replica whose index is far behind.
- **Stands:** yes.
- **Evidence:** before and after, in single runs on a busy machine. The rivals were only reasoned about.
- **Repeat it:** `bin/bench index` reports the CPU of the index's thread. `QuestionsThroughPurgeIT` asks through a repair.

## The problem

All three replicas sorted and merged the same names, for 1.8 µs a link each on a shard of 300 million. Copying the result moves about 15 bytes a link, merges included.

A repaired node also had to index everything again, and got its questions back as soon as it had its segments. After one wipe of a larger cluster, 19 of 22 searches were empty though two indexed replicas were up.

## How it works

- A run names buckets of positions, on which all replicas agree. So its files are valid on any of them.
- The replica that questions go to first does the indexing. The others list its runs every few seconds while they lack any, and copy them. They verify the checksums, and decompress no leaf.
- They index for themselves while it is silent, or has listed nothing new for 18 s. No election is needed, since two indexers only waste work.
- A replica that is far behind copies from any other, each run once its segments have arrived.
- A copied run must be purged at least as far as the replica that takes it, which must also know of every cut that the run reflects.
- A replica that is 250,000 links behind refuses a question's first request. The gateway then asks all replicas for their lag, and takes the least.
  Lags in heartbeats would spare that round trip, but every node would need those of all shards, and they would be stale just after a repair.
- The status warns when a shard's best replica is five million links behind. That number is an estimate of what a search can scan.

## Results

Three nodes of 2 GB on three shared cores, with 30 million links of `Desk`. The weekly cut follows, and then one node is wiped. The versions differ in much else, so only these threads are compared.

| | 0.2.1 | Now |
|---|--:|--:|
| CPU of the index's threads, to index all | 77.0 s | 25.8 s |
| With the threads that copy, which do other work too | 81.4 s | 36.2 s |
| CPU of those threads for the purge | 58.0 s | 5.6 s |
| From healthy to indexed, after the wipe | 23 s | under 1 s |
| CPU of the wiped node's index thread | 14.4 s | 0.0 s |

At this size both versions answered every search, since a replica can scan eight million links in time. `ReplicaChoiceTest` checks the choice itself.

## The cost of a link

A fifth of the indexer's samples were in following each name's linked list of postings. Appending them to flat arrays, and grouping them with one counting sort,
took 38 million links from 1,709 to 1,476 ns each, merges included. The profile is now flat: sorting has 12%, zstd 14% and the merge's heap 14%.

## Next

- A small run is copied, and copied again after each merge. A follower could skip the smallest.
- If the indexing replica's node is the only busy one, the others do not help it.
- Runs from two indexers can overlap, and are never merged across that seam.
