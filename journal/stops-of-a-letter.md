# The stops of a letter

- **Decision:** A large cluster's nodes use the collector G1. On one core, their threads of rounds and acknowledgements go further before all others, which [slowed three full nodes by a seventh](performance-0.4.md#what-is-slower). The head goes on without a node that keeps holding rounds up. Hubs stay. Real-time priority does not, although it gave the shortest rounds.
- **Stands:** yes.
- **Evidence:** One set of 64 machines with TLS, in a scan of 900,000 links a second. Rivals took turns of 3 to 10 s in one cluster, unless this says otherwise. Every answer was checked, and none was wrong.
- **Repeat it:** [experiments/critical-path](../experiments/critical-path/README.md).

## The questions

One machine cannot answer these, since its messages cross no network and its nodes share their pauses. A smaller cluster has neither hubs nor the slowest of 64 machines.

1. On 64 machines a round took 260 to 440 ms, and [about 200 of them were unexplained](where-the-time-goes.md). At which stops are they spent?
2. Do [hubs](hubs.md) beat the grid there, in turns on the same machines?
3. Which order of a node's threads gives the shortest round?

## The method

Each task and each letter carried the chain of steps that had set it off. A step is set off by the last thing that it waited for, so the chain that reaches the head at a round's end is that round's critical path.
Each step noted the time, its thread's CPU time and the collector's. The machines' clocks were matched by the quickest letters between them. Beside that, the kernels pinged each other.

These machines were better than the last set: hosts stole 3 to 4% of a mean one, and up to 45% of single ones. A round took 150 to 230 ms, as the hosts' moods changed. So only the figures within one table can be compared.

## Where a round's time goes

| Mean ms on the critical path | A calm minute | Two machines lose a quarter or more | Beside a cut's settling |
|---|--:|--:|--:|
| **The round** | **150** | **231** | **395** |
| From a write until the other node's thread reads it, 16 times | 86 | 124 | 246 |
| The feed's thread is ready or at work, but does not have the core | 25 | 60 | 55 |
| The same for the network's thread | 18 | 26 | 34 |
| The work itself, in both threads | 12 | 14 | 14 |
| Behind other tasks of the same thread | 3 | 3 | 5 |
| Collections, other than those amid a hop | 3 | 3 | 15 |
| A stop waits 150 ms for a sender that does not come | 0 | 0 | 24 |

**Nothing is slow by itself. The path simply picks the worst of 64 at every wait.** A hop on it took 2.8 ms at the median, 13 at 90% and 34 at p99. The four hops that fan out to all nodes took 7 to 10 ms each, which is the kernels' own ping at 98%.
So on these machines the roofline is about 70 ms for the hops and 15 for the work, not 47. Real-time priority came within a quarter of that.

These suspects were innocent:

| Suspect | What we saw |
|---|---|
| Slow start, Nagle, delayed acknowledgements, socket buffers | The connections use BBR, and those that we looked at were pacing at 0.8 Gbit/s or more. Hops of 1 kB were hardly quicker than those of 50. |
| TLS and the system call | From a write until the kernel had it took 0.5 ms at the median, and 5 at p99. |
| The loops' queues | 3 ms a round. |
| Reaching a safepoint | Tenths of a millisecond. |

## What set the p99

| Cause | How it showed | Remedy |
|---|---|---|
| **Full collections** | The logs' caches outlive two young collections, so a node had a full one of 200 to 400 ms every seven minutes. Among 64 that is one every seven seconds. As a cut began, nearly all nodes had one within 30 s, and each held up a round. | G1, from 24 members on |
| **Moves of homes** | 1.1 to 1.6 s of replay each, during which senders also ran out of credit. | [Standbys](standby-homes.md) |
| **A follower that lacks a window's links** | It learns of a commit only with the next entry, and declined. Each of three stops then waited 150 ms, in both exchanges. While a shard's leader was left out, many rounds took a second. | It waits up to 100 ms for the links. A stop that has given up once waits only 10 ms more. Those waits fell from 20 to 40 ms of a mean round to under one. |
| **A memtable's last growth** | One claim took 100 to 150 ms of CPU. The head left the node out for that, and it came back with an empty table. | It grows in steps of 64, not 8. Nodes were found late 14 times in 160 s before, and never in 100 s after. |

The last two rows are from one run before and one after, with both changes.

### The collectors

A third of the nodes had each, for 160 s, soon after a start. That was too short for a full collection.

| | The node's CPU, ms a second | The same, over its tunnel's | Pauses over 20, 50 and 100 ms | Most resident, MiB |
|---|--:|--:|--:|--:|
| Serial | 349 | 2.25 | 177, 26, 4 | 780 |
| **G1** | 369 | 2.32 | 94, 6, 0 | 892 |
| Generational Shenandoah | 452 | 3.15 | 66, 11, 3 | 983 |

During a cut of 190 s, all 64 nodes with G1 had 3 pauses over 200 ms and 86 over 100. With Serial, a cut and the 250 s after it had brought about 110 over 128 ms, of which 73 were over 256.
A small cluster keeps Serial, since its CPU counts for more and its pauses are rarer. A node goes by the members in its own settings.

## The order of the threads

Mean ms of a round, in three runs. Niceness is that of the round's threads, of the main loop and of the directory's.

| Variant | First run | Second | Third |
|---|--:|--:|--:|
| Before: −5, 0, −5 | 181 | 231 | 235 |
| Background threads as `SCHED_IDLE` | 204 | | |
| **−10, 0, 5** | | **159** | **185** |
| The same, with slices of 0.2 ms | | | 181 |
| The same, with the compiler and the indexer at 15 | | 167 | |
| −10, −5, 0 | 156 | | |
| −20, −12, 0 | 125 | 215 | |
| Real time for the round's threads | 116 | | 157, and a median of 110 against 167 |

Beyond −10, niceness gains nothing that we could tell from the noise. Linux gives every thread that wakes a turn of up to a tick, however small its weight, and the tunnel is in another group.
On one core the round's threads now have −10. The directory's has niceness 0 and does not preempt. Both hold only from 24 members on. That is between the variants above, and keeps it before the parser, which a saturated node needs.

**The main loop rises with them.** Beside a cut, −10 took acknowledgements from 324/2,050 ms to 265/1,461 (median/p99). Raising Ratis's and HTTP's threads too gained no more.

**They rise only once the node has started.** We first raised them from the start, and found out by accident that a restart of all nodes then took 50 s. The controller's five members got 3,000 to 6,000 packets a second of retries. Turning those away came before the election that would end them.
With the main loop left at 0, the new leader starved in that loop instead. With the old priorities until a node is ready, the shards had leaders after 14 s. Each is a single run. The retries themselves remain, and should back off together.

### Real time gains most, and is not safe

With `SCHED_FIFO` a median round took 104 ms against 159, and a question 220 against 302. But about once a minute, the network's thread of some node spun for 1 to 5 s, and everything else on that machine stood still.

1. We blamed Netty's queue of tasks, whose consumer spins while a producer is halfway. A queue that never spins did not end it.
2. We added a guard of still higher priority, which demotes the threads after 40 ms. It did not get to act, probably because it is a Java thread too.

In each stall that we looked at, the JVM's thread that deflates monitors was waiting for the core. We suspect that the spinning waits for it, over the lock of the selector's wake-up. That is not proved.
The JVM spins for ordinary threads in more places than we can list, so the code is only `real-time.patch`. Netty's native transport has no such lock, and was to be the next thing to try. [Deadline scheduling](slowest-rounds.md#deadline-scheduling) has since gained as much.

### What it costs a small cluster

Eight pinned, cold nodes on one machine took a scan of 900,000 links a second, which saturates them. The figures are for 15 s after the first 20, in three alternating runs. The later build has all changes of this entry and the short replies, with the boost that small clusters no longer get.

| | Before, `4680a9f4` | After, `2e1808dc` |
|---|---|---|
| Send to answer, p99, s | 10.3, 1.8, 2.4 | **4.8, 5.0, 9.7** |
| The longest gap, s | 1.4, 0.3, 1.0 | **3.5, 2.6, 2.5** |
| CPU, µs a link | 7.1, 7.9, 6.9 | 7.0, 6.5, 5.9 |

**The gaps were longer in every run.** We suspect that eras retire late, since the directory's thread has a lower priority and shorter replies. Small clusters have since got their old priorities and long replies back. The run was not repeated.

## Hubs against the grid

| Median, ms | Hubs | Grid |
|---|--:|--:|
| A round, at the old priorities | 133 | 145 |
| A round, with real time | 102 and 106 | 125 |
| A question, with real time | 221 and 216 | 288 |

The grid has 12 hops and not 16, but each took 8.7 ms against 5.4, since every node sends eight letters at once. Hubs stay, and so does their limit: larger rounds occur only after a stall, and were not compared.

## Nodes that hold up round after round

Two or three machines were a third of the critical path: 61 of 181 ms for one of them. The controller often cannot spare them, since they are next to a reserved node.
The head already knows for whom it waits. It now leaves out a node that has lately cost 8% of the rounds' time, for 32 s at first, and at most a tenth of the nodes. That costs no repeat, but the node's partitions have no standby meanwhile.

It acted twice in 160 s, and chose the two machines with the most stolen time. In later runs no node had more than 6% of the path, outside a cut. **It has no timing of its own,** since it cannot be switched in short turns.

## A cold cluster

A cluster was founded, and got the full scan 30 s later. It began no new ring epoch, since the head now [repeats a round](redoing-rounds.md) without a late node. The longest gap was 6 s, and from the 40th second on the p99 was 2 s or less.
We cannot say how much of that is due to the priorities. [On another set of machines](where-the-time-goes.md#with-standbys-and-traced-rounds-at-c0bd92b2) there was no replay either, but answers stayed late for over two minutes.
A restart of all nodes with a billion links, under 600,000 a second, had gaps of up to 8.5 s, and was fresh again 40 s after the load began.

## What stands in the way

1. **Sixteen hops in a row, each the worst of many.** A question waits for one and a half rounds, after an acknowledgement of 120 ms. Half a second at p99 needs rounds of about 100 ms with no tail. Overlapping one round's claims with the last one's binds is the step that remains.
2. **A standby's binds** made that exchange three times as large, and 13 ms longer.
3. **A weak active controller** doubles every acknowledgement, and is replaced only while the cluster is quiet. It should hand over its lead.
4. **A virtual core that is full is stopped** for about 20 ms at a time. See [a cut beside a scan](cuts-beside-a-scan.md#a-full-core-is-stopped).
