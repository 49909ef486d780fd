# The slowest rounds

- **Decision:** On single cores of a large cluster, the four threads that answers wait for run under `SCHED_DEADLINE`. A machine whose host starves it sheds its shards, windows and clients within seconds, but not its homes. A slow home gets longer before it costs a replay. G1's young generation is a quarter of the heap.
- **Stands:** yes.
- **Evidence:** One set of 64 machines with TLS, in a scan of 900,000 links a second. Rivals took turns in one cluster. Hosts stole 7 to 10% of a mean machine. Every answer was checked, and none was wrong.
- **Repeat it:** [experiments/critical-path](../experiments/critical-path/README.md), with the turns `base`, `base,dl=0` and `base,quick=0`.

## The questions

One machine cannot answer these. Its nodes share their pauses, its messages cross no network, and Linux refuses deadline scheduling to a pinned process. A smaller cluster has neither hubs nor the slowest of 64 machines.

1. In a scan of 900,000 links a second, what share of the slowest answers is due to G1's pauses, to starved machines, and to the controller?
2. [Real-time priority](stops-of-a-letter.md#real-time-gains-most-and-is-not-safe) took a third off a round, and stalled nodes. Does `SCHED_DEADLINE`, whose budget the kernel enforces, gain as much without the stalls?
3. What do shorter paces of the shards and the controller gain?
4. What are the figures for faster scans, for the mixed scan and for ordinary traffic?

## What made the slowest answers

**We had put G1's pauses first, and they were the least of it.** Nearly every step of over 70 ms on a round's critical path was on a machine that lost 30 to 60% of that second to its host.
Such spells last 10 to 60 s, and wander. In 99 of 100 seconds some machine lost 30% or more, and about ten were in a spell at any time. So these machines were worse than [the last set](where-the-time-goes.md#with-standbys-and-traced-rounds-at-c0bd92b2), and only the figures within one table compare.

| Cause | Its share | Remedy |
|---|---|---|
| Starved machines, on which a round's threads also queued behind all others | Most of the long steps | The next two sections |
| A full node that leads several shards. Its parser starves, so it refuses batches, which are sent again. | The answers of 2 to 3 s, which were under 1% of all | None |
| The end of G1's marking, 90 ms every three or four seconds on some node | At most 15 and 67 ms of the p99, in two runs. That is what subtracting every such pause from the answers that met it would save. | None |
| Full collections, of 350 to 420 ms | Three in 210 s. For each, the head left the node out and repeated a round. | A smaller young generation |
| "A home is slow" ended the ring epoch | Once here, and three times in eight minutes on another cluster at full speed. Those that were timed stopped answers for 8 s. | More patience |
| The controller changing its leader | It never did under these scans. | |

## Deadline scheduling

Linux gives any thread that has the core a turn of some milliseconds, whatever its weight, and a starved machine has many such threads waiting. A thread under `SCHED_DEADLINE` goes before all of them.
These turns were set from outside the process, six of 8 s each. Times are ms, as median/p99.

| The network's, the feed's and the ring's threads | Mean round | Acknowledgement | Question | Send to answer | Its median in each turn |
|---|--:|--:|--:|--:|---|
| Niceness −10, as before | 257 | 147/557 | 496/1,375 | 711/1,623 | 729, 571, 989, 682, 790, 531 |
| Fixed budgets of 20 to 35% | 173 | 176/731 | 333/831 | 550/1,275 | 552, 643, 472, 684, 492, 504 |
| Budgets that may use what others leave | 159 | 178/527 | 301/738 | 511/1,041 | 517, 558, 463, 632, 469, 449 |
| **The same, with the main loop** | 163 | 154/450 | 293/621 | **475/857** | 490, 480, 429, 522, 465, 469 |

The product gives each of the four 3 ms in every 20, and lets them use the rest. We saw none of the stalls that `SCHED_FIFO` had.
A thread that spins leaves the others a part of every period: beside one, an ordinary thread got 17% of the core, and waited 55 ms at most. That part is the kernel's own reserve for ordinary threads, and may be smaller before Linux 6.12.

So the threads also go back to their niceness while they take over 60% of the core, and for two seconds more (`AwaitedThreads`). That happened about once a minute on some node, and on about ten at once in a replay.
Each thread switches itself. When we switched sleeping threads from outside, the kernel lost count of their budgets and refused new ones. Two hundred switches from within lost nothing.

It costs a node about 3% more CPU. It needs `CAP_SYS_NICE`, which the service's unit does not grant by default, and the whole machine. No test has either, so the tests cover only the rule and the refusal.

## Starved machines

The controller already spared a *weak* machine. But it went by an average over 25 s, marked one node a second and eight at most, and kept a mark for over a minute. Its marks were on the last minute's machines.
We replayed 130 s of the machines' stolen time against some rules, without regard to neighbours.

| Rule | The worst machine that is left, median % stolen | Seconds in which it lost 30% | Nodes spared | Marks a minute |
|---|--:|--:|--:|--:|
| None | 58 | 99% | 0 | 0 |
| As before | 50 | 95% | 7 | 4 |
| **An average over two or three seconds, from 20%, for up to a quarter, back after 5 steady seconds** | 20 to 21 | 19 to 21% | 13 | 16 to 20 |
| The same, back after 15 | 25 | 36% | 14 | 15 |

A shard's lead mostly moved in 100 to 300 ms, so that many marks do little harm.

### Moving the homes too was a mistake

Since [standbys](standby-homes.md) a home moves without a replay, so `9b1b47b3` moved a weak machine's homes at once, even beside another spared one. Six minutes with those marks gave 488/1,084 ms.
In the next run it put six homes and three shards on one node, all without standbys. Its feed took 200 ms a second and not 35, probably because the runs of its new partitions were hardly merged. Its host then starved it too, and it was taken for silent.
That ended the ring epoch, and a slow home ended the next. Answers were up to 18 s late.

`8a953f2a` took that back. A home is cheap to switch, but not to keep switching. Homes now leave only after 15 weak seconds, and never beside a spared node, much as before.

### What the rest gains

Shards, windows, hubs and clients have no state to move, and are three of the five times that a round waits for a node. These were turns of 20 s, six each.

| | Mean round | Send to answer | Its median in each turn | Its p99 in each turn |
|---|--:|--:|---|---|
| Only after 15 s, by the old rules | 209 | 562/1,095 | 665, 587, 593, 582, 546, 450 | 1,246; 1,026; 1,058; 1,098; 1,096; 882 |
| **At once** | 190 | **502/936** | 535, 551, 466, 523, 444, 479 | 1,045; 892; 846; 936; 841; 1,068 |

That is one generator's third of the answers. All three, over the same turns but the first, gave 550/1,041 and 502/978.

### Both together

The product's own code, in turns of 15 s, six or seven each. The store had two billion links, and most had brought a new name.

| | Mean round through hubs | Question | Send to answer | Its p99 in each turn |
|---|--:|--:|--:|---|
| Neither | 274 | 465/2,642 | 662/4,595 | 1,228; 1,216; 1,244; 1,048; 5,252; 1,143 |
| The quick sparing | 264 | 442/1,035 | 603/1,322 | 1,018; 817; 892; 1,773; 1,263; 1,061; 803 |
| **Both** | 176 | 287/756 | **452/1,055** | 1,495; 890; 775; 920; 832; 872; 1,385 |

The first row's p99 is one stall, which may have been chance.

### What they cost elsewhere

Both were switched together, in turns of 15 s, in a cluster with 0.2 to 0.7 billion links.

| | Neither | Both |
|---|---|---|
| Beside a cut's reading and settling: send to answer | 989/2,980 | **674/1,242** |
| The build's thread in the settling, ms a second in each turn | 68, 76, 16, 7 | 37, 79, 75, 3 |
| A scan at full speed: the parser's ms a second, which stand for the links taken | 29, 31, 29, 29, 29, 27, 33 | 31, 40, 32, 32, 38, 30, 29, 28 |

So we saw no loss of speed. But a cut's length cannot be measured in turns, and these cuts were slow: see below.

## A slow home

A home that was marked as slow had 8 s to be replaced, or the ring epoch ended. But a new standby is whole only when two eras have retired, which takes 10 to 20 s under load. The replay then cost more than the slow home would have.
We made a large cluster wait 30 s. [The hard day](the-hard-day.md) showed that even this was too little, and it is now 120. Neither has a timing of its own. A home that really crawls is borne for that long.

## G1

A node allocates 20 to 70 MB of large arrays between two collections, probably for its index. G1 keeps those beside the young generation. With 200 MB of young and 250 of old garbage, they left no room to collect into. A third of the nodes had each setting, for eleven minutes.

| | Collections that began above 490 of 508 MB | That failed to evacuate | All collections |
|---|--:|--:|--:|
| As before | 14 | 12 | 3,560 |
| `G1ReservePercent=25` | 16 | 14 | 3,495 |
| **A young generation of 128 MB** | 0 | 0 | 5,427 |

With it on all nodes, over half an hour of load had a few failed evacuations and no full collection. The price is more young pauses, of 8 ms each, and half as many markings again.

The end of a marking is indeed the unloading of classes and code: `-XX:-ClassUnloadingWithConcurrentMark` removed that pause. We did not keep the flag. Compiled code would then be freed only by a full collection, and it filled 37 of its 64 MB in ten minutes.

## What gained nothing

Each had four to six turns of 7 s, in runs whose turns differed by a factor of two. So a gain of under a tenth would not have shown.

| Variant | Why we tried it |
|---|---|
| Entries every 20 ms, and reads of the controller every 8 | A batch's queue fell from 22 ms to 5, and the waits after it grew. |
| Watermarks every 24 ms, not 40 | The controller's part stayed at 60 to 90 ms. |
| Only the best quarter of a row as hubs, and hubs for larger rounds | |
| The HTTP thread under the deadline too, or Ratis's and the collector's threads at −10 | |
| A low weight for the node's whole scheduling group | We thought that the network's tunnel waited behind the node's background threads. |
| `MaxTenuringThreshold=0`, on a third of the nodes | It brought ten times the markings. |

## The table again, at `3465bbce`

These are single runs of the product without the patch. The first five had 2.3 to 3.0 billion links stored, most of which had brought a new name, and leave out their first 20 to 40 s. The cut ran on a new cluster with 1.1 billion links and 40,000 connections, and dropped 169 million.

| Run | Target for the p99 | Median | p99 | Computing, % | Network | Stolen | Waiting | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| **Scan at 900,000/s,** for six minutes, ms | 500 | 478 | **1,098** | 38 | 17 | 7 | 39 | Rounds that were repeated without a late node. Each two minutes had a p99 of 1,039, 868 and 1,494. |
| … its acknowledgement | | 138 | 488 | | | | | The queue, the replicas and the controller, in equal parts. |
| … an analyst's question | | 307 | 744 | | | | | 80 ms for the round before, and 188 for its own. |
| **30,000/s,** a question | 100 | 88 | **268** | 26 | 16 | 7 | 52 | A round took 49 ms. |
| **The mixed scan at 900,000/s** | | 578 | 1,100 | 33 | 17 | 6 | 44 | Its first 20 s had a p99 of 6 s. |
| **Scan at 2 million/s** | 1,000 | 897 | **2,862** | 46 | 21 | 10 | 23 | Full nodes refused batches. |
| **Scan at 3 million/s** | 1,000 | 13,917 | **25,968** | 47 | 22 | 11 | 21 | It took only 2.4 million a second. Rounds waited a sixth of the time for eras to retire. |
| **Scan at 900,000/s beside a weekly cut** of 293 s | 1,000 in each minute | 751 | **1,592** | 42 | 19 | 10 | 30 | By minute: 1,261; 1,326; 1,688; 1,758; 2,012. The slowest batches waited 867 ms to be parsed, nearly all on three nodes. The 80 s before the cut gave 537/1,060. |

**Every target is still missed.** The scan's p99 is a fifth lower than on the last set of machines, which were better. The cut's is the same, and the cut took nearly twice as long for fewer links. We do not know how much of that is the machines.
An earlier cut, of 1.5 billion entities, spent 222 s on its settling alone.

A round's roofline on these machines is [about 85 ms](stops-of-a-letter.md#where-a-rounds-time-goes), and it took 176. Of those, 121 are between a write and the other node's read, which no priority of ours reaches.

### A cold cluster

A cluster got the full scan 35 s after its nodes had started. The p99 was 10 s in the first ten seconds, 2 to 4 s until the fiftieth, and then 0.8 to 1.4 s. So the [two minutes of another set](where-the-time-goes.md#with-standbys-and-traced-rounds-at-c0bd92b2) did not recur.
At first 23 nodes had no idle time, and after a minute one. On a full node that we looked at, the optimising compiler got 13 ms a second and waited for all the rest. Such a node stays slow because it stays full. That may be what happened then, but it is not proved.

## What stands in the way

1. **A spared node's work falls on its two neighbours.** They have 10 to 20% idle time when the mean node has 40. They are most often last in a round, their hosts stop them when they are full, and they limit the fastest scan. Replicas that are scattered, and not on consecutive nodes, would spread that work.
2. **The parser has the priority of a build.** Beside a cut, that sets the p99 on full nodes. Raising it in a large cluster is the cheapest next step, and has not been tried.
3. **A weak head or controller stays** until the cluster is quiet. A weak head was in a fifth of the long steps of one run. Only the next builder avoids a weak node.
4. **A follower that has part of a window's links feeds that part,** and the rest follows after the round. That added six hops to 15% of the rounds in a run in which a leader was left out. It should wait, as one with none of the links does.
5. **An acknowledgement waits for all three replicas,** and a quarter of the shards have a starved one.
6. **Sixteen hops.** We did not overlap the rounds. That would take about 40 ms off a question, for twice the messages, and leave the tail as it is. Half a second at p99 needs both that tail gone and a median near 300 ms.
