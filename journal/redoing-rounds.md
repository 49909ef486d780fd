# A round can be done again

- **Decision:** If a node is gone or late, the head abandons the round and repeats it without that node. It finds the node by asking all of them. Homes undo the abandoned attempt, and a standby takes the place of a lost home. A new ring epoch is the last resort.
- **Stands:** yes. A frozen home still costs a little over half a second in some runs, and batches for its shard wait much longer than answers do.
- **Evidence:** Before and after on 16 real processes, three runs each, with repeats and standbys timed together. The rules were tested by planting faults. The rival designs were only reasoned about.
- **Repeat it:** `bin/bench --nodes 16 --pin 0 --workload scan --rate 900k --warm-up 20 --duration 48 --ask connected,group,summary --outages freeze:9,kill:11,freeze:13`. In the simulation, run `RepeatedRoundsTest`, `StalledRoundsTest` and [experiments/redo-rules](../experiments/redo-rules/README.md).

## The problem

A round waits five times for every node. A window that had claimed names could not be fed again, because those names would have stayed reserved. So any lost feeder, relay or home cost a new ring epoch, and a replay of all unretired eras.
On [64 machines](where-the-time-goes.md) that was 10 s without a fresh answer. A false alarm cost as much, so the controller had to wait for 1.2 s of silence first.

## The rules

A try at a round is an *attempt*. It has a number, and names the last attempt that ended. A repeat has the same windows, era and watermark.

We left out each rule in turn, under 16 seeds of `StalledRoundsTest`. With all rules none fails, and they repeat 138 rounds. A seed fails by a wrong answer, by a node's own check, or by a cluster that no longer answers.

| Rule | Name in `plant.py` | Seeds that fail without it |
|---|---|--:|
| A home refuses letters of an earlier attempt than the latest that it knows. | `late-letters` | 12 |
| A home drops the names of an abandoned attempt before it serves a later one. | `undo` | 14 |
| A repeat ends only when every home has entered it. | `every-home-enters` | 1 |
| A feeder caches no record of the attempt under way. | `cache` | 7 |
| A round ends only when the standbys have its binds. | `standby-binds` | 1 |
| A node that was left out joins again only at the start of an era. | `whole-copies` | 16 |
| The head sends no bundle of an abandoned attempt. | `held-bundles` | 14 |
| A question sees no name of a later round. | `later-names` | **0** |
| After an abandoned attempt, the head forgets the names that waiting questions have found. | `found-names` | 2 |

**These seeds do not show that later names must be hidden.** That rule is older than repeats, and only `WindowFeederTest` caught its fault, in two tests. Two other faults failed a single seed each, so those rules are tested thinly too. [Later seeds](aiming-at-undone-rounds.md) catch the later names.
A copy that joined in the middle of an era stopped a node before any round was repeated.

The first plan lacked the last rule. A question can find a name that the attempt has just bound, with the label of a piece that the repeat will cut differently. The builder has never heard of that label, so the answer is wrong.

**Sets need no rule.** A feeder and a question's delegate cache only what retired stages say of a label. That a label of an abandoned piece is in no retired stage stays true.
A window of an abandoned attempt may still be asking the directory, so it stops once its node has seen a later attempt.

### How a home learns what was abandoned

| Option | Verdict |
|---|---|
| Every letter lists all abandoned attempts, as the first plan had it | Not built. The list needs trimming. And it is not enough: a home writes its era when the metadata says so, and no letter need have reached it by then. It would write abandoned names to disk. |
| Every letter names only the last attempt that ended | Wrong. A home that sits out some rounds cannot tell whether its own last one was among those that ended. |
| **That number, and a repeat ends only when every home has confirmed it** | Chosen. It costs one request to each home, beside the repeat's own. No era ends before then. |

Undoing is cheap, because an attempt's names are the newest in the memtable, and each points back to its bucket's previous one.

## Who is late

| Option | Verdict |
|---|---|
| Abandon after a fixed 120 ms | Not built. Healthy rounds take up to 440 ms on starved machines, so none would end. |
| Abandon after a multiple of the usual round | Not built. A large round after small ones would be thrown away, and the head would not know whom to leave out. |
| Each stop of a letter tells the head whom it lacks, as the first plan had it | Not built. A stop that waits for another stop blames the wrong node. It also misses windows that are fed directly, lookups in the directory, and questions. |
| **When work is overdue, ask every node** (`RoundRollCall`) | Chosen. Slowness alone abandons nothing, and one mechanism covers all ways. |

A round or a lookup is overdue after 1.25 times the median of the last nine rounds, and at least 50 ms. Once most nodes have replied, the others get a *grace*: half a round, and at least 100 ms. A connection that is refused needs none.
The grace doubles with each attempt that is abandoned in a row. After five, a failure ends the ring epoch as before. A node stays out for 1 s, and each further time for twice as long, up to 64 s.

Asking has a price. In [the model of 64 machines](../experiments/round-model/README.md) with stolen time, the head sent 204 and 240 such requests a second, which is a tenth of its core. Each other node served about four.

## Results

Sixteen pinned nodes took a scan of 900,000 links a second. The victims were homes with no other role in the ring or the controller. The versions took turns, and no answer was wrong.
The later version had repeats and standbys, and did not yet tell a busy node from a frozen one.

| In ms, for three runs | Before, at `61151e15` | After |
|---|--:|--:|
| No fresh answer, at the first frozen home | 2,897; 3,233; 2,989 | 409; 317; 382 |
| … at a killed home | 714; 2,046; 1,659 | 400; 154; 164 |
| … at the second frozen home | 4,481; 3,050; 4,296 | **633**; 449; **605** |
| Ring epochs begun | 3; 3; 3 | 0; 0; 0 |
| Send to answer, median | 360; 320; 311 | 331; 247; 341 |
| Send to answer, p99 | 4,800; 4,062; 4,426 | 1,953; 1,766; 2,108 |
| The longest wait of a batch, at a freeze | 3,100 to 6,119 | 2,968 to 3,842 |
| The CPU of the whole run, s | 1,041; 950; 905 | 1,057; 927; 1,044 |

The target was 500 ms, which two of six freezes missed. Both came while the killed node was still warming up. The p99 is now set by the batches of the frozen node's shard, which wait for an election and then for [the third replica](third-replica.md).

Five nodes on a very busy machine, under many tiny batches, had one node frozen seven times in one run. Answers stopped for 0.1 to 0.2 s five times and for 1.1 s twice. Before, that was 1.4 to 2.7 s six times and 0.1 s once.
The two long gaps were not traced. A follower can feed only what it knows to be committed, so the repeat may have waited for the shard's election.

**Repeats without standbys gain almost nothing,** because nearly every node is a home. Sixty seeds with stalls repeated 9 rounds and began 386 ring epochs without standbys. With them, and with the refeeding of lost stages, they repeated 228 and began 151.

## What went wrong

- **Healthy nodes were left out,** often the head's own, when their feed loop was in a long task. Each of the three runs above left out at least one node that had no fault. We had taken a false alarm to cost one round.
  But the node's partitions then have a single copy until an era has retired, so a real loss in that time costs a ring epoch. A node whose network's thread still answers now gets four graces.
- **The storm hardly tested any of this.** Sixty ordinary seeds repeated five rounds, and their few names are soon all known. `Stalls` therefore sends new names to several shards at once, stalls a node just as a letter passes, and asks about those names.
- **One planted fault did no harm.** A copy that became a home before it was whole failed no seed, because it then declines claims until it has the missing era on disk. The fault now lets a copy join in the middle of an era.
- **A detector for starved nodes never fired.** It reported a node that alone held rounds up for a tenth of their time, and four times as long as the mean node. In the model with stolen time, two seeds of 60 s gave the same figures with it and without.
  Rounds took 91 to 98 ms there, and 263 to 568 at p99. It is in `experiments/redo-rules/starved-node.patch`.

## What is left

- A stall that is shorter than the roll call's two waits, which are at least 150 ms, is simply waited for. Only moving work off such a node helps. From 24 homes on, the head does that between two rounds (`RoundRouter.laggard`).
- Views have no standbys, so a lost home still costs them a ring epoch.
- Paths and members ask the homes from a gateway, which knows of a switch only from the metadata. A request that is already under way to a frozen home waits [until that node counts as silent](leaving-a-silent-node.md).
- A cut-off home was tested only in the simulation, and no starved node was timed on real processes.
