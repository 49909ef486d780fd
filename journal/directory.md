# Retiring stages into a directory on disk

- **Decision:** the ring keeps only its newest stages. A sealed stage becomes sorted runs in a directory that is partitioned by hash over all nodes, and shards resolve labels there before links enter the ring.
- **Stands:** yes, since version 0.2.
- **Evidence:** before and after, against `2b18123`. The rival design was measured as a prototype, in [another entry](retire-or-homes.md).
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --workload scan --rate 900k`, `bin/bench flood --help` and `bin/simulate 1 3000`.

## The problem

In version 0.1 the whole forest was in memory, twice, so that a cut could build a second one. Sixty-four nodes of 2 GB
held 1.18 billion entities, which a scan brings in 22 minutes. After that, fresh questions were refused. The ring also
got slower as it got longer, because every new name passed every sealed stage.

## The design

A sealed stage never changes, so what it does to a label can be stored as a record: *stage s joined this label to that
one*, or *stage s kept this label as the root of a set of size n*. Following the newest records from a name gives its
group as of the last retired stage. The few stages in memory do the rest.

Each of the following choices was reasoned, unless it has numbers.

**The head decides how many stages count as retired, for each request.** The first plan had bundles and questions carry
that number, and stages skip the bundles that were past them. It turned out that nothing need be carried. A root's size
only grows, so a stage that meets a label which is already further on keeps the larger size. The head only has to let a
parcel enter the ring early enough for everything in it.

**All versions of a label are kept.** A merge could drop old records of a root. But a lookup through fewer stages, the
members of a set as an earlier stage made it, and the name of a group all need them. They are a few percent of the records.

**One mechanism replicates and repairs.** A replica fetches the first file that it lacks, from the stage's host if the
stage is still in the ring and otherwise from another replica. Runs cover 1, 4, 16, … stages and begin at a multiple of
their width, so two replicas' runs are always nested or disjoint, however each has merged. A stage's tree links are
stored by the partition whose number is the stage's modulo the number of partitions. So one number says how complete a replica
is, and control's plan does not grow with the stages. Two alternatives were dropped on paper. Pushing records to the
replicas needs a second mechanism for repair. Rebuilding a partition from the stage files reads the whole forest for one lost node.

**A bucket's filter and its file offset share a cache line.** Labels are keyed hashes, so the bucket is computed and there
is no index to search. An absent label costs one cache miss a run, and a present one a single read of at most 1.3 KB, which [neighbouring labels share](busiest-node.md).
Filters are paged in on demand. A restarted node therefore answers at once, the second and third replica take no memory,
and too little memory makes lookups slower but stops nothing.

**Stages are small: two million blocks at most.** One loads in about a third of a second on an idle core, so we deleted the standbys.
That figure flattered the design. With 900,000 links a second arriving, a follower whose JIT compiler had not yet seen the code needed 4.6 s.
Loading now goes before the node's other work.

**A stage also seals after twice as many links as it has blocks.** Without that, repeats between entities of the builder
would pass through the head for ever. With it, they are dropped by the shards a few seconds later, which replaces the sieve and the atlas.

**The forest is replaced, not discarded.** Version 0.1 threw the forest away when a journal was out of reach for 10 s.
Now control starts a second generation and keeps whichever is ready first.

## What nearly went wrong

**The ring could have waited for itself.** A stage retires after a checkpoint, and a checkpoint used to need a parcel that
had been all the way round. But one parcel can need more stages than fit in memory, and then it never comes back. Limiting
the links in flight to the free room would have allowed one link at a time on the smallest rings. Instead the last stage
reports the parcels that wait behind it, and a checkpoint may have stages that are ahead of its positions. Replaying links
is harmless, and a new layout gives no answer until it has passed them.

**A waiting question kept its stages in memory.** During a catch-up, each question waits up to four seconds, so the ring
could have freed only one ring's worth of stages in that time. The head now resolves waiting questions again whenever a stage retires.

**The plan now changes several times a second in a scan.** A purge and the move of a shard both waited for every node to be
on the newest plan at once, which might never have happened. They now wait for the plan in which the placements last changed.

**A stage could retire with one copy.** Retiring did not wait for replicas that were down, and in a simulated run the only replica that had a stage then got an old disk.
Now a stage needs two copies, unless the ring is at its greatest length and would stop.

**The head's stall timer was needless.** It took a stage that loaded for over 20 s for a lost parcel, and started again for
ever. Every message round the ring is acknowledged on arrival, so its sender already notices a loss. The timer is deleted.

## Would the simulation notice a bug?

We planted ten bugs, one at a time, and ran sixty seeds on each.

| Planted bug | Seeds that failed |
|---|--:|
| A stage is freed while links that need it are in flight | 7 |
| A stage is freed while questions that need it are in flight | 7 |
| An older stage overwrites the size of a label that is further on | **0** |
| A cached root never expires | 29 |
| A replica that is behind answers a lookup | 18 |
| A stage counts as final before a checkpoint has it | 15 |
| Ring messages that wait behind the last stage are not reported | 9 |
| Pages of the directory are not verified | 2 |
| Old generations stay on disk | 45 |
| A lost forest is never replaced | 6 |

The third also passes `RetiredStagesTest`, which was written for that case. On reflection it changes no result: the ring message goes on
through the later stage too, and that stage writes the right size again.

## The first measurements

These runs came before [the work on speed](directory-speed.md). [The runs of the later code](performance-0.2.md) have an entry of their own.

**Version 0.2 was slower than 0.1 on eight nodes, and missed its targets for rates and for paths.** In return, memory no longer limits the
entities, and a node's peak memory in a scan is half of what it was.

Each cluster had eight nodes of 2 GB, each pinned to one core of a 32-core AMD EPYC. Two clusters ran side by side on separate cores and
**one disk. The page cache was not limited,** so these runs do not show the cost of lookups that reach the disk. `Scan`, `Desk` and `Sprawl` are workloads
of an outside referee, which replays the links and checks every answer. It found no violation in any run that finished. Waits are from send to answer, and
leave out the first 45 s. A rate is held if p99 is within 2 s. The gap is the longest time without a fresh answer. It and the refusals
include the cold start. CPU and disk are summed over all nodes. Version 0.1 is `2b18123`.

### Scan and Desk

Version 0.2 is `b3dcbaf`, and the versions took turns. The target for `Scan` is 170 million links, but 0.1 is full at about 140 million, so five runs were shorter.

| Workload | Version | Links/s | Median, ms | p99, ms | Gap, ms | Refused | CPU, ns a link | Peak MiB | Disk, bytes a link |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `Scan`, 900,000/s, 100 M links | 0.1 | 899,473 | 6,734 | **15,964** | 16,031 | 180 | 6,212 | 1,683 | 121 |
| | 0.1 | 899,496 | 177 | **9,125** | 3,805 | 28 | 6,141 | 1,673 | 122 |
| | 0.1 | 899,525 | 154 | **8,484** | 4,710 | 56 | 6,043 | 1,674 | 122 |
| | 0.2 | **656,497** | 42,465 | **46,580** | 1,777 | 0 | 10,015 | 865 | 283 |
| | 0.2 | **640,938** | 45,179 | **48,984** | 3,127 | 3 | 10,597 | 824 | 282 |
| `Desk`, 1,600,000/s, 160 M links | 0.1 | 1,598,967 | 114 | 306 | 9,487 | 101 | 3,629 | 1,208 | 40 |
| | 0.1 | 1,598,992 | 114 | 221 | 2,553 | 35 | 3,700 | 1,216 | 40 |
| | 0.1 | 1,598,775 | 116 | 249 | 3,015 | 32 | 3,674 | 1,206 | 40 |
| | 0.2 | **1,533,121** | 11,198 | **13,929** | 2,090 | 8 | 4,508 | 810 | 57 |
| | 0.2 | **1,512,324** | 13,197 | **18,687** | 1,501 | 0 | 4,752 | 804 | 57 |
| | 0.2 | 1,598,556 | 3,024 | **12,639** | 1,455 | 0 | 4,485 | 803 | 57 |

The third `Scan` of 0.2 was given 170 million links. After 240 s it had saved 167 million, about 700,000 a second, with 151 million entities on disk and no warning.
Our limit of 370 s ended the referee before its verdict, so **that run's answers were not checked.**

The status, read every 20 s, shows where the waits come from. On `Desk`, 0.2 fell behind while it was cold, and then took 1.85 to 2.2 million links a second,
so a longer run might hold the rate. On `Scan` it took at most 750,000 a second for the first two minutes, and 750,000 to 950,000 after that, which does not drain a backlog.
Version 0.1 also missed on `Scan`, but it caught up.

The table below has seconds of CPU by thread, summed over the nodes, at the last sample of each version's second run. On `Desk` that sample came at 135 million links for 0.1 and 157 million
for 0.2. On `Scan` it came at 95 and 91 million.

| Thread | `Scan`, 0.1 | `Scan`, 0.2 | `Desk`, 0.1 | `Desk`, 0.2 |
|---|--:|--:|--:|--:|
| `feed`, which now resolves labels | 46 | 174 | 51 | 149 |
| `peers` | 77 | 152 | 65 | 95 |
| `directory` | none | 93 | none | 16 |
| `index`, which is not part of this design | none | 49 | none | 29 |
| `ring` | 82 | 80 | 23 | 23 |
| The JIT compiler | 132 | 164 | 128 | 145 |

The `feed` thread grew most, and [we profiled it next](directory-speed.md#the-profile).

### Sprawl, through its cut

Each version ran **once, for 60 million links where the target is 200 million,** at 300,000 a second, with 10.9 million entities. The two ran at overlapping times, and not in turns.

| Version | Forest memory | Links/s | Median, ms | p99, ms | Gap, ms | Refused | CPU, ns a link | Peak MiB | Disk, bytes a link | Cut, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.1 | All | 299,878 | 94 | 260 | 1,075 | 0 | 13,332 | 1,047 | 78 | 24 |
| 0.2, `774347b` | 32m | 299,863 | 326 | **8,457** | 3,608 | 69 | 29,606 | 706 | 123 | 104 |

Version 0.2 was still behind after 60 s and had caught up after 90 s. We cannot tell how much of its p99 is that cold start, and how much is the cut.
The stream ended 40 s into the cut, so most of the rebuild ran without ingest.

### Questions about a group of ten million

`bin/bench investigate --nodes 8 --pin 16 --forest-memory 32m` ran twice at `774347b`. The group and two chains of two million filled 175 stages.
This benchmark does not check answers. Times are the median and the worst of seven, in ms, and the target for a first page or a path is 2 s. No question was refused.
Our time limit ended the second run before its last questions.

| Question | First run | Second run |
|---|--:|--:|
| First 1,000 members | 672, 959 | 522, 754 |
| First 10,000 members | 1,683, **2,060** | 1,620, **2,305** |
| First 1,000 of the tree | 558, 748 | 647, 798 |
| A whole path in the group | 715, **2,239** | **2,237, 2,291** |
| First 100 links of a chain that arrived in order | **2,223, 2,227** | **2,213, 2,221** |
| First 1,000 of those | **2,219, 2,229** | **2,212, 2,234** |
| First 100 links of a chain that arrived scattered | **2,205, 2,216** | **2,211, 2,249** |
| First 1,000 of those | **2,217, 2,222** | **2,216, 2,222** |
| Histogram | 39, 50 | 26, 45 |
| 100 largest groups | **2,853, 2,885, all truncated** | |
| 100 small groups | 54, 77 | |
| Hubs | 1,307, 1,457 | |

A path that has the forest's chain then searched the index for a shorter one until 2.2 s after the question arrived (`LinkQueryService.SHORTEN_MILLIS`).
The slow paths all end at that deadline, so these runs do not show how long the forest itself took.

## What separate machines showed

On one machine the design worked at once. On sixteen machines with one pinned core each, the first version took only about
300,000 links a second of a flood of new names, where the prototype had promised a million.

| Version | Links a second | What limited it |
|---|--:|---|
| Every replica fetches from the sealed stage's host, and each stage goes to a new node | About 300,000 | The host sent 456 MB a stage through a network of 100 to 200 MB/s, on the loop that also relabels. Each new builder ran code that was not yet compiled. |
| Replicas fetch from one another in a chain, in small pieces, behind ring messages; stages stay on the same few hosts | About 1,050,000 | All replicas merged the same runs at the same moment, and retiring stopped for some 10 s. |
| Merges give way to fetches | 1,200,000 to 1,300,000 | The head and the builder, each on one core. |

With the last version, 300,000 a second had a p99 of 245 ms. At 900,000 a second from a cold start, the p99 was 15.9 s in the first
minute and 7.9 s in the second, while the backlog drained; after that the ring stayed within 250,000 links. Pauses of 3 to 5 s remained
whenever a stage opened on a node that had never hosted one. One run of the second version went 10 s without an answer, and we did not find why.
The forest took 228 bytes an entity for its three copies.

### Sixty-four machines

We made one run, at `b3dcbaf`. Each node was pinned to one core of a two-core machine, and its 2 GB included the page cache. Four generators with 60 analysts in all warmed the cluster
for 75 s at 400,000 links a second. They then offered 900,000 for 30 minutes, and 29,000 for 13. The builder changes every 2.4 s, so we stopped a node while the status showed it
as the builder, and then destroyed its machine. Times are in ms, from the worst generator in each minute.

| Minutes | What happened | Send-to-answer, median | Its p99 | A question's p99 | Longest gap |
|---|---|--:|--:|--:|--:|
| Warm-up | A cold start | 410 | 4,406 | 2,588 | 3,008 |
| 0 to 2 | The scan begins | 332 to 359 | 1,942; **2,429**; 1,525 | 993 to 1,450 | 1,423 |
| 3 to 14 | | 224 to 313 | 416 to 874 | 315 to 676 | 512 |
| 15 | The builder's machine is lost | 324 | **6,300** | 1,345 | 6,212 |
| 16 to 29 | Its replicas are made again | 198 to 282 | 451 to 1,024, but **10,376** at worst in three minutes | 326 to 1,094 | 738 |
| 30 and 31 | 29,000 a second | 91 to 106 | **10,341** | **115 to 121** | 160 |
| 32 to 39 | A cut of half | 106 to 142 | **10,507** | 123 to 274 | 323 |
| 40 to 42 | After the cut | 103 to 107 | 186, and **10,361** twice | **121 to 127** | 205 |

The generators checked 936,227 answers, and none was wrong. Latency did not grow with the forest, which reached about 1.5 billion entities in 710 stages and 219 bytes an entity.
The cut kept 840 million links and 756 million entities, and took 466 s. That is 1.6 million entities a second, against a target of 2 million. We did not profile it, but every
tree link still passes one head and one builder. The cut was not `purged`, since we never removed the lost member.

The waits of about 10 s appear only after the loss. Each generator tries a silent node again after 30 s, and we take those waits for its timeout, but did not confirm that. At 29,000 a second, a generator
times fewer than 100 batches a minute, so one such wait is its p99. The generator now probes a silent node first. The Java client does not, so one of its requests in 30 s waits like this while a machine is silent.

**Our wrong guesses.**

- We expected lookups on disk to be the limit. In a flood nearly every name is new, and the Bloom filters answer those.
  The limit was the bytes that leave one node when a stage retires.
- We spread stages over all nodes to share the work. That made every builder a cold one.
- We trusted the prototype's cost. It had no Raft, parser or index on the same core, and the product is slower than 0.1 on eight nodes.
- We took loopback for a network. No run on one machine showed either problem.
