# Shards are added empty, and a batch first asks its earlier shards

- **Decision:** New shards begin empty. For eight days after the routing changes, a gateway saves a batch only once the shards that earlier routings chose have denied having it.
- **Stands:** Yes. With homes, a cluster grown from 3 nodes to 24 [reached its target rate in one run](performance-0.3.md#growth-and-views-at-cb25b0d3).
- **Evidence:** A grown cluster was measured against a founded one. The rival designs were only reasoned about.
- **Repeat:** `bin/simulate 8000001 8000100`, `GrowthTest`, `ShardsIT` and `ShardGrowthIT`. The measurements used `local add`, `shards grow` and a throwaway sender.

## The problem

A batch went to shard `(hash(producer) + sequence) % shards`, and only that shard remembered it. With another count, a retry would have missed its first try.
Clients send nothing but the producer and the sequence, so a gateway cannot tell a retry from a new batch.

## The options

| Option | Outcome |
|---|---|
| The client repeats a routing version with each retry | Today's clients do not, and one whose first reply was lost never learned it. |
| Known producers keep their old shards | Sensors that never restart would never use the new nodes. |
| Found every cluster with many shards | A log entry costs each replica about a millisecond, up to 16 times a second. With 64 shards, three nodes would do nothing else. |
| Split shards, with their tables of producers | A link's address names its shard, so every forest, index and cursor would change. Ingest would wait for a gigabyte of producers to move. |
| **Ask the earlier shards** | Chosen. Nothing moves, and the shards' stored formats stay as they are. |

A denial must be final, since the first try may still be queued, or on its way from a gateway with old metadata. `RoutingFence` has the argument. The version is not in the shard's log:
a leader saves nothing before the controller has given it credit, and that reply carries the version.

At first every batch cost a probe. After a growth from 3 to 24, three leaders would have answered all of them, at 0.45 ms each on separate machines. Now a denial can say that the shard has nothing
later of that producer either, and the gateway remembers that for 8,192 pairs of producer and shard. Its gain was not measured by itself, and 40,000 sensors that share one gateway overflow it.

Old vectors of positions stay as they are, and a missing shard reads as 0. A head widens its vector between two watermarks, so a growth needs no new ring epoch.

## The rate after growing

24 nodes had one hardware thread each, with the staged forest. 288 producers sent batches of 4,000 links as fast as they were taken. Names were skewed, and a tenth of the links had a new one.
The grown cluster began with three nodes under that load, and got 21 more within 14 s. The runs alternated. In each, the links saved equalled the links acknowledged. No answers were checked in these runs.

| Million links a second | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Founded on 24, from 35 to 47 s after the load began | 4.00 | 4.63 | 4.33 |
| Grown, from 35 to 47 s after `shards grow` | 1.14 | 1.15 | 1.39 |
| Grown, the best four seconds before that | 3.26 | 3.15 | 3.69 |

The new shards took links after 2.6 to 3.3 s. **The target is 80%, and these runs show 27%.** I had guessed that the new forest, with 48 partitions in place of 6, would serve within 35 s. It did so in no run.
The rate fell in one step after about 30 s, which fits `CatchUpCredit`: it halves ingest while a generation loses ground, as it does during a cut. So the runs measured the change, and not the cluster after it.

Under a moderate load the change does end. Three nodes grew to seven, with 28 shards, at 120,000 links a second on a crowded machine. The forest was replaced after 39 s, ingest kept its rate,
the longest gap between acknowledgements was 1.4 s, and all 19,131 answers were right. With twelve replicas each, no node of 1 GB held more than 507 MiB.

## Repair

A replica is copied by one node from one other, so a lost node's repair takes as long as its largest replica. Three replicas of 50 GB keep only three nodes busy, and fit on no disk that is 80% full.
Copying one replica from several sources would not help, because the receiver's one disk and core are the limit. So the status asks for enough shards to keep a replica within a twelfth of a disk,
new shards get partners that they share few others with, and a repair prefers a node that is filling no other replica. Before, a newly added empty node would have been given all of them.

After each of the six runs above, a node was killed under a load of 336,000 links a second. Its three replicas went to three nodes. Each was copied at 47 to 154 MB/s, with a median of 87.
From the first move, everything had three copies after 1.4 to 2.1 s, for 127 to 234 MB of links and 18 to 103 MB of forest.

| Projected for 150 GB on 64 nodes | Replica | At 87 MB/s | At 47 MB/s |
|---|--:|--:|--:|
| 64 shards | 50 GB | 9.6 min | 17.7 min |
| 256 shards, as the status recommends | 12.5 GB | 2.4 min | 4.4 min |

The two minutes of `replace-after` come on top, so ten minutes need 26 MB/s for each replica. The measured replicas were over 150 times smaller, in the page cache, and sent over loopback.
The time stops falling at about 25 nodes, when each of the twelve copies has two nodes to itself.

## Next steps

With homes the dip lasted about 40 s. If the dip matters, let the new forest catch up without slowing ingest unless it has waited for long.
In `GrowthTest`, five of the nine added nodes count as slow for about half a minute, which delays their homes. The cause is not known.
Replicas are balanced by their number and not by their size, and a shard that was already too large when the cluster grew shrinks only by cuts.
