# A second replica gets every bind, so a home moves between two rounds

- **Decision:** each partition of the main forest has a home and a standby. The head owns the list of both, the *lineup*, and sends it with each window and lookup. A new copy joins at the start of an era, and serves once the earlier eras have retired. Both copies write each era's run.
- **Stands:** yes.
- **Evidence:** the simulation, and one run before and one after on real processes of a busy machine. Nothing was timed on a quiet one. The rivals were reasoned about. The memory is calculated.
- **Repeat it:** `RepeatedRoundsTest`, `HomeCopiesTest`, `StandbyBenchmark`, and `bin/bench --workload scan --outages stop:home,kill:home,freeze:home`.

## The problem

Nothing in a home's memory had a copy. So every move of a home was a new ring epoch, which fed all unretired eras again. On [64 machines](where-the-time-goes.md) that cost 10 s at a loss, and 1.5 to 3 s for a planned move.
Every remedy for a slow or [busy](busy-nodes.md) node therefore cost more than it saved. [Repeating a round](redoing-rounds.md) without a late home needs a second copy too.

## The options

| Question | Option | Verdict |
|---|---|---|
| Who tells the standby? | **The feeder, beside the home's bind** | Chosen. It adds no step to a round, and no request where letters travel together. |
| | The home, before it replies | Its bytes would take one hop and not three, but every round would get a further round trip. By the figures of 64 machines the two are even. |
| | The home, after the round | The builder would have names that only a lost node knew. |
| How does it keep the names? | **In the node's one memtable** | Chosen. Undoing an attempt, hiding later names and writing an era then need no second form. |
| | As a log that is indexed at the takeover | It saves under 0.1 µs a name, and needs a memtable for each partition. |
| Who says which copy serves? | **The head** | Chosen. Only it knows which copies had every round. |
| | The metadata | Each switch would wait for a commit, and for every feeder to hear of it. |
| How does a copy become whole? | **It joins at an era's start, and the head ends the era early** | Chosen. The directory's copying does the rest. |
| | It copies the home's memtable | That is a second protocol, which would have to chase a table that grows and is cut back. |
| Who writes the era's run? | **Both** | Chosen. Nobody has to take over a half-written run, the standby fetches no run of names, and the simulation can compare the two files byte for byte. |
| | One, named in the metadata | That was the plan. A loss while it writes would need a further decision of the controller. |

Three details keep it exact:

- **The lineup reaches the metadata in the same report as the ends of eras.** So a node that the metadata lists for a sealed era has all of that era.
- **A node that has left the lineup starts again empty.** It may have names of an attempt that it never heard the end of. The new home declines letters and lookups of earlier lineups, and letters of eras that began before it.
- **Paths and members ask the head for the lineup,** which costs a request for each lookup of names. A copy that the metadata still lists may have been left out.

## What it gains

Five nodes shared eight cores with other work, and took a scan of 60,000 links a second. Each was stopped in turn, and came back five seconds later. No answer was wrong.
The new version also [repeats rounds](redoing-rounds.md) and [takes over the ring](taking-over-the-ring.md), so the gain is that of all three.

| A rolling restart | Before | After |
|---|--:|--:|
| New ring epochs | 5 | 0 |
| Longest time without a fresh answer, for each stop, ms | 576; 1,778; 1,634; the last two outlasted the load | 115; 528; 323; 176; 358 |
| Send to answer, median/p99, ms | 554/3,675 | 183/1,461 |
| Bytes between nodes, a link | 52 | 75 |
| CPU a link, µs | 58 | 55 |
| Peak memory of a node, MiB | 622 | 678 |

One stop missed the target of 0.5 s, and we did not find out why. The runs differ in how many stops fell under load, so their costs are only roughly comparable.

Six nodes at 40,000 links a second had no new ring epoch either. A stopped home cost 276 ms, and a killed one 181. A frozen one cost 1,779, but it was also the active controller.
In the simulation, a rolling restart and a new node each cost no ring epoch, and no gap of 0.5 s.

## What it costs

`StandbyBenchmark` makes the letters of windows of 4,000 links for 60 homes, and serves them without a network. Its scan has 32 new names for each attacker. Bytes include the replies. Times are the range of five runs on a busy machine.

| For each link | Scan: bytes | ns | Pairs: bytes | ns |
|---|--:|--:|--:|--:|
| No standbys | 48.6 | 187 to 256 | 101.7 | 357 to 444 |
| Standbys | 84.0 | 361 to 421 | 158.0 | 828 to 1,237 |
| Standbys, and the home's binds packed alike | 73.1 | | 123.8 | |
| That packing by itself | 38.6 | | 67.6 | |

The packing sends steps of entries and addresses, and a flag for a name that is its set's label. The machine was too busy to time it. Sixteen of a standby's bytes for each name are the fingerprint, which cannot shrink.
Bytes matter more than we had guessed. On 64 machines, probably before the packing, a feeder's binds grew from 48 to 168 kB a round, and their three hops from 19 to 32 ms.

**Memory.** These are MiB for one generation on a node of 2 GB. A cut has two generations, and two stages take the remaining 124 of the forest's 1,237.

| | Before | Now |
|---|--:|--:|
| Memtable | 62 | 124 |
| Filters | 382 | 326 |
| Cached records and labels | 112 | 107 |
| Filters needed at five billion entities on 64 nodes | 149 | 298 |

A standby loads its filters only into free room. The neighbours of the reserved nodes keep five partitions, which need 373 MiB, so they read some filters from disk after a switch.
At 1 GB the same rule would have left a third of the filter cache. So a node that is too small for a full-size stage halves its eras' names instead. Views have no standbys.

## What the simulation showed

Sixty seeds had 195 switches of homes, 195 homes that were opened empty, and 21 times a copy that had joined and then served. They compared 8,419 runs, some of which were fetched copies.
[Planted faults](redoing-rounds.md) leave out the wait for a standby's binds, and the rule that only a whole copy serves.

| What went wrong | Why, and the remedy |
|---|---|
| **A wrong count of entities,** in one seed of 700 | A node restarted while it was a partition's only home. The head took the new process for another host, and opened it as a standby. But letters go to nodes, so the empty home let known names be won again. The head now opens only a node that the lineup lacks altogether, and the home itself declines the era under way. No release had the bug. |
| A large cluster's head stayed on an ordinary node | It had only ever moved because the homes did. It now moves by itself. |
| A stage went to a slow node, and stayed for 30 s | An early end of an era met a new controller that had not yet heard from all nodes. It now waits to hear from all before it uses a slow one. |

## What stands in the way

- After a loss or a move, the partitions concerned have one whole copy until an era has retired. A second loss among them in those seconds is still a new ring epoch. A node that the head has left out leaves them so for up to a minute, because the controller does not hear of it.
- The sizes of rounds and eras are fixed for a ring epoch. A cluster that more than doubles, halves, reaches the size of the grid or changes its memory still has one replay, at a calm moment. So has one that has just been upgraded.
- A standby merges its runs less, and has no cached records. What that costs after a switch has not been measured on a large forest.
- The fingerprints could go from the home to its standby while the feeder places its names. The standby's bind would then be as small as the home's.
