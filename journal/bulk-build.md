# How a bulk build finds groups and trees

- **Decision:** Shards drop the links that close a cycle, and send the rest, with both ends, to the homes of the names. Vertices then hook on to each other in stars, round by round, until one task can finish. The hooks are the spanning tree, and also the index for paths.
- **Stands:** yes.
- **Evidence:** Before and after, from single runs on an overloaded machine. The rival designs were mostly weighed on paper.
- **Repeat it:** `BulkBuildTest` (`-Dbulk.seeds=400`) and `LongPathTest`. The times came from a driver like the tests' `LocalBuild`, which was not kept.

[Another entry](running-builds.md) says how a cluster runs the steps.

## The problem

A cut replayed every surviving link through the ring, with random reads and one builder. That took one node 536 s for 300 million links. A build must instead use all nodes, read sequentially,
and fit a fixed memory on any graph. Its result must answer for members, trees and paths, not only for groups.

## The steps

A *vertex* is a name, and stands for all names that have hooked on to it. A *pin* tells a vertex that another may hook on to it, so that it must stay for this round.

| Step | What a task does |
|---|---|
| Contract | Reads a shard through a cache from name to set (`CycleFilter`), and drops the links within one set. It sends any other link to the home of one end, and pins the other end. |
| Settle | Sorts those by name. A name without a pin is a *leaf*, and hooks on by one of its links. The other links pass a second `CycleFilter`, and become *edges*. |
| Offer, choose, hook, rename | One *round*. Each vertex chooses its edge of lowest random rank, and pins the other end. A vertex without a pin hooks on. Counts and smallest fingerprints follow the hooks. |
| Core | One task joins what is left, once that fits its memory and another round would not pay. |
| Label | Passes each group's id and size back through one round. |
| Scatter, write | Sends the members of groups of up to 1,024 to one partition, and writes the files. |

A small graph takes five steps, and each round adds five. A pinned vertex never moves, so one round's hooks form stars and cannot close a cycle. That is the whole proof that the hooks are a tree.
No link needs to be older than another, and the filters may forget anything.

Edges stay where they are. A task asks about each vertex once for a batch of some millions (`VertexBatch`), so a hub's partition gets a few records and not all its edges. A large group's members stay
at their own homes. There is one external sort, `RecordSorter`, which deals records into 256 buckets and spills a few megabytes at a time.

## Options that lost

- **Joining numbered local sets by their earliest link.** That was the plan, with records of 24 bytes instead of 40. It gives right groups and a right tree, but no way to walk that tree: the names that first appeared
  in one set need not be connected in it, and a chain that arrives in order is millions of parents deep. Paths needed a second contraction, of the real links. That one alone does both jobs.
- **Keeping the set numbers as a filter.** This was built first. Records had 48 bytes, and homes dropped a link if older ones had joined the same two sets. Homes then sent the pins, which took another step.
  Pins from the shards and the second `CycleFilter` replaced it. On `Scan`, pins fell from 5.0 to 0.3 million of 12 million links, and the bytes sent from 129 to 73 a link.
- **Pointer jumping** would leave a third of a chain after a round, where stars leave 54%. But it takes two more steps for each jump, and a hook's depth would no longer be bounded by the rounds. Not built.
- **One step a round, by removing local minima.** It removes only one vertex in d + 1 at degree d, so dense graphs would take hundreds of rounds. Not built.
- **Sending renamed edges to a partition by their two ends,** so that duplicates meet. It saved no round, and sent 989 bytes a link instead of 868 on a random graph. Chains and repeated pairs were unchanged.

## Measurements

Eight shards and eight partitions ran in turn on one core, with 618 MB a task. Times are the thread's CPU, with fingerprinting and warm-up, and without reading segments or moving blocks.
The load average was 40 to 230 on 32 cores, and times varied by a quarter between like runs. The counts are exact.

| Workload, million links | ns a link, first design | Now | Sum of each step's slowest task, first design | Now | Bytes sent a link, first design | Now | Bytes spilled, now | Rounds |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `Desk`, 50 | 444 | 290 | 8.0 s | 4.1 s | 37 | 35 | 0 | 1 |
| `Scan`, 50 | 1,600 | 673 | 18.4 s | 5.5 s | 145 | 85 | 0 | 1 |
| `Sprawl`, 50 | 1,378 | 947 | 18.2 s | 8.4 s | 192 | 176 | 0 | 4 |
| `Pairs`, 20 | 2,375 | 1,990 | 7.2 s | 6.9 s | 473 | 317 | 0 | 1 |
| `Chains`, 20 | 4,574 | 4,080 | 27.2 s | 15.9 s | 982 | 1,077 | 30 | 5 |

Three changes made most of that difference: the pins above, prefetching 128 records ahead in every table, and a limit of four million records for the core, which had taken up to 14.6 s alone. They were timed only together.
Spilling the buckets in turn, and not all at once, cut the spill of 10 million pairs in 200 MB from 376 to 263 bytes a link. Packing the cache's counts into one word made no difference that could be measured.

**One shard of full size,** with the 1.18 billion links of `Desk` that a weekly cut keeps, took 316 s: 153 to contract, 48 to settle, 56 for two rounds, the core and the labels, and 57 to scatter and write.
It passed on 12.6% of its links, sent 20 bytes a link and spilled 15. Its names had eight bytes, so real ones hash more slowly. The longest slice of work took 1.7 s.

With 64 shards, and a 2,000th of the full-size graph and of the memory, homes kept 1.6% of `Sprawl`'s records as edges, and 17% of `Desk`'s. They took 4 and 8 rounds. With 1 or 2 MB a task, pairs that
repeat 32 times sent 83 bytes a link, and a chain sent 1,160, whether it arrived in order or shuffled.

**On three real nodes,** which shared three busy cores, a weekly cut of 19 million links of `Scan` took 19.0 and 23.9 s through the ring. The first bulk build after a restart took 20.3 s, and the second 12.7 s. The same cut was repeated, so all but the first had nothing left to drop.
In those, one node's build thread used 6.5 and 5.0 s, and its JIT compilers 5.2 and 1.4 s. That is a node's share of 50 million links on eight nodes, so **the target of 8 s is not yet met.**

## The roofline

On that machine, a fingerprint took 40 ns, a cache miss 20 ns if overlapped and 200 to 280 if not, and copying 0.08 ns a byte. For one link of `Scan`:

| Step | Must do | Limit, ns | Measured |
|---|---|--:|--:|
| Contract | About 1.3 fingerprints and misses, 40 bytes | 81 | 217 |
| Settle | Two misses, 150 bytes | 50 | 191 |
| Round, core and labels | The same, for a tenth as many records | 5 | 28 |
| Scatter | One miss, 32 bytes | 21 | 39 |
| Write | One miss, 140 bytes | 30 | 197 |

A wrong guess was that memory is free once it is budgeted. The first write to pages that the virtual machine had not used lately cost 3.5 to 3.9 ns a byte, and was the largest entry of the profile. Tables are now sized
by their input. The rest of the profile is flat: no method has more than 6% of the build's thread.

## The base's files

| Bytes an entity, one copy | Names | Members and groups | Hooks and core |
|---|--:|--:|--:|
| `Scan` | 24.5 | 4.5 | 0.4 |
| `Desk`, the full-size shard | 24.8 | 6.6 | 6.0 |
| `Pairs` | 30.7 | 21.6 | 0 |
| `Chains` | 22.9 | 11.9 | 37.7 |

A leaf's name record has depth 1 and its tree link, so it needs no hook. Storing that link once among the members, and not twice, took `Scan` from 8.3 bytes to 4.5. A leaf may have further tree links,
so a path through a base cannot simply step to the parent.

A page of members takes one round trip for a small group, and three for a large one. A page of groups takes two.

A path follows both names' hooks until they meet. The links of that round are on the path, and the gaps between them belong to earlier rounds. The core is stored by heavy paths, and is crossed in one request.
Without rounds, the first 1,000 links of any path take at most 9 round trips. After 12 rounds, which chains of billions need, they took 111 to 115.

## Next

- [Tuning it](tuning-cuts.md) has later figures, and says what is left of the time.
- Round trips for a path grow with the square of the rounds. A hook could store which vertices held its link's ends in each earlier round.
