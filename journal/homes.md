# Names get homes, and the ring joins only sets

- **Decision:** Build a second kind of forest, in which each name has a home on some node and the builder sees only what happens to sets. Claims win in the order of their arrival, within rounds.
- **Stands:** yes. [On 64 machines](sixty-four-machines.md) homes took a scan six times as fast as the staged forest, and [they are now the only kind](#one-forest).
- **Evidence:** Tests, and a few cold runs, most on an overloaded machine. Recovery times and quiet questions have not been timed.
- **Repeat it:** `bin/bench`, `bin/simulate 1 300` and `HomesIT`. The last commit that can run the staged forest is `d722039a`, where `RINGSTREAM_HOMES` chooses the kind.

## The problem

Every new name passed one head and one builder. From a cold start, 24 nodes took a scan no faster than 8, and 64 machines took little over a million links a second.
[The first comparison](retire-or-homes.md) named that as the reason to build homes.

The rule was fixed beforehand. Homes replace the staged forest if a scan on 64 machines is at least three times as fast, and if on one machine
no other workload, and no question on a quiet cluster, is over 15% slower.

## The roofline

A model that counts work gives these figures for one link of a scan on 64 nodes. They are counts, not measurements.

| | Staged | Homes |
|---|--:|--:|
| Table operations on the busiest node | 2.4 | 0.22 |
| Bytes through the busiest node | 93 | 6.5 |

With no node much busier than the rest, the limit is the whole cluster's CPU. At 6.5 to 8.5 µs a link, 64 cores that are three quarters busy take 5.5 to 7.5 million links a second.
Chains whose links arrive in random order are mostly joins of sets, so they still pass one builder.

## Rounds instead of numbered windows

The model numbered all windows, and had every home and stage take them in that order. Every window must then reach every home, even with nothing to claim:
one link costs a message to each node, and a trickle on all shards costs the square of the nodes.

Here the head feeds a *round* at a time, and starts the next only when every name of this one is bound. Within a round the first claim wins. The model had found
that order of arrival gives wrong answers. Four rules remove the causes:

| What went wrong | Rule |
|---|---|
| A later watermark's link wins a name that an earlier one needs | Rounds do not overlap, and a round never crosses the watermark that it aims at. |
| Two windows each hang a name on one that the other won, and the parents form a cycle | A name hangs only on a name that is bound. Any other link is a join. |
| A builder seals between a piece and a growth of that piece | Only the head seals, between rounds. A stage has room for one round beyond its capacity. |
| A growth reaches the builder before anything that tells the set's size | A memtable keeps the piece's size with every name that has its label. |

The second rule alone would turn each leaf of a new hub into a piece and a join, in every window but the one that won the hub. So a leaf waits for its hub's record.
A claim says whether its name may wait, and a leaf waits only for a name that may not, so there is no deadlock. That replaces the model's *grafts*, and stages need no join without a link.

## The other risks

| Risk | What was built |
|---|---|
| Messages at rest | No window means no message. A home hears only of windows that have an uncached name of its own, and learns of an era's end from the metadata. |
| Messages under load | The head spaces rounds by half a millisecond for each request that a node sent in the last one. That should keep messages near a tenth of a core at any size. |
| More exchanges on ordinary traffic | A bind uses the label at hand, so it runs beside the lookups of sets. Sets are looked up only if a link changes them. A window of cached names sends nothing. |
| A slower question | The name is looked up while the controller is read. Only a name that was not found, while a round was under way, is looked up again. It then rides in a message of its own. |
| More reads of old names | Set records stay apart from names, and a base's names are never read a second time for their sets. |
| A silent node stalls every round | Its homes move after 1.2 s, before the node counts as down. |
| So does a node with little bandwidth | The head times how long each home answers after all others. One that is last by 0.4 s in successive rounds, and by 3 s in all, loses its homes for a minute, and then for four times as long. |
| A cached name from an era that was fed again | A new ring epoch keeps only the names of eras that this node saw retired in the old one. `WindowFeederTest` has the node that missed an epoch. |

## What was reused

An era is one stage, so the head, the stage's runner, the exports and the directory's copying are those of the staged forest.

## One forest

Journals' followers, the recovery of stages, the head's fetcher of all links and the shards' feed for it are deleted.
Two parts of the staged forest remain. `check` needs the layout without name runs, for a folder of 0.2. And `Stage.pass(Bundle)`, `Stage.replay` and the readers' branches for that layout
are reached only by unit tests, which check the union-find and its files through them. Those tests should move to windows, and the code should then go.

A folder of 0.1 or 0.2 has a staged generation. Letting it answer during the rebuild would have kept the whole staged ring alive, with no seed to test it, and would need room for two forests.
So the controller's first round discards it, and it is replaced as a lost forest is, by a bulk build. Questions wait for that.

Moving all tests to homes showed the following.

| What showed | What was done |
|---|---|
| A node that was added counted as slow for 30 s, because nobody could call it before it was a member. It got homes only after 50 s. | Failed calls count only from its admission. |
| `check` would report a torn journal, which is never synced and never loaded. | It skips journals. |
| A scan of 900,000 links no longer filled a disk of 128 MiB. Its forest took 21 MiB on each of three nodes. | The test's scan is twice as long. |
| The simulation replaced a forest in 1 seed of 600, now that lost journals do not cause it. | Damage to a forest file strikes all its replicas twice as often. |
| Slow reads of segments did not slow the ring, which reads new links from the write buffer. | `SlowRingIT` delays the network under small rounds instead. |

## What was measured

Each row is one run from a cold start, with every answer checked and none wrong. Other work overloaded the machine, and the compiler took a third of the CPU.
Figures are µs of CPU a link, over all nodes. *Forest* is the ring, feed, directory and network threads.

| Workload | Kind | All | Ring thread | Forest, busiest node | Forest, idlest node |
|---|---|--:|--:|--:|--:|
| A scan at 100,000/s, 4 nodes | Staged | 33.7 | 2.4 | 3.2 | 2.2 |
| | Homes | 34.1 | 1.3 | 4.5 | 2.6 |
| Desk traffic at 80,000/s, 4 nodes | Homes | 40.3 | 1.8 | 4.5 | 2.7 |
| Shuffled chains and a cut, 4 nodes | Homes | 57.4 | 4.1 | 8.2 | 6.0 |
| A flood of new pairs and a cut, 3 nodes | Staged | 56.4 | 3.9 | 5.5 | 4.4 |
| | Homes | 71.0 | under 2.4 | 5.9 | 5.6 |

The nodes that took the pairs had several cores, so their homes and reads ran on other threads, which the last two columns leave out.

On four nodes homes do not yet relieve the busiest node. After the scan, all files took 176 bytes a link with homes, and 275 without.

On a quiet machine with eight cold nodes, a scan of 16 million links ran at 390,000 to 460,000 a second with homes, and at 300,000 to 340,000 without.
The feed thread took 3 µs a link there. On desk traffic it took 2 µs, against 0.9 without homes, so profile that first.

One result is unexplained. Three floods on cores that two other clusters shared went 43 to 98 s without a fresh answer, and over 30 s without an acknowledgement.
One staged run under similar load had a gap of 6 s. Without those other clusters, the same flood of pairs was saved in 19 s, with a longest gap of 3 s and 40 µs a link.

## Wrong guesses

- **An era's links were first limited in proportion to memory.** With the simulation's tiny stages, an era then had 32 links, though nearly all were redundant, and 3 seeds of 80 ran out of time.
  Links now bound the replay, and names the memory.
- **A new controller placed homes by the reports that it had,** which could be none (seed 3000019). It now falls back on the last epoch's hosts.
- **Evening out the homes seemed cheap at any time.** In seed 3000180 it struck two rings that had nearly caught up, and each lost over 20 s of replay.
  The wait for that move now begins when the generation serves and has reached a watermark.

## Not built, and next

- **Overlapping rounds.** A round takes three or four exchanges, each as slow as the slowest node, and the nodes' other work must fill the gaps. If a profile shows idle cores,
  let the next round read and claim as soon as this one's claims are in. Only claims need the order.
- **A record sent with the claim,** when the parent is cached. It is safe, and saves the bind. But a large window nearly always has some other name to bind at each home.
- **Moving a home without a replay.** Every move is a new ring epoch, also the one that evens out the load 20 s after a node has returned. Open cursors expire with it.
  The directory moves one replica at a time, so a node that joins causes an epoch for each home that it takes.
- **A test of a narrow link on real processes.** Only unit tests cover the detection of a slow home.

[The later tuning](homes-tuning.md) changed the pace of rounds and the memtables, and looked into the stalls.
