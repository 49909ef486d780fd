# A thread that others wait for runs as soon as it wakes

- **Decision:** on one core, only threads of low priority have the policy `SCHED_BATCH`. All others preempt when they wake.
- **Stands:** yes. It undoes part of [an earlier saving of CPU](cost-of-a-busy-core.md).
- **Evidence:** policies switched in turns in one cluster, on a busy machine. No answer was wrong.
- **Repeat it:** start three pinned nodes, send a scan of 40,000 links a second, switch their threads with `chrt` every 5 s, and read the histograms of acknowledgements, questions and rounds.

## The problem

On 64 machines the nodes [mostly wait](where-the-time-goes.md), with 43% of each core idle. Yet every thread had `SCHED_BATCH`, which had saved 4 to 8% of the CPU of three cold, saturated nodes.
Such a thread never preempts. If it wakes while the indexer, a merge or the compiler runs, it waits for the kernel's next tick. A message passes three threads on each node, and a round waits for the slowest node at every step.
So in a large cluster, some node pays that at nearly every step.

A small program slept and woke beside a thread that spun on the same core, on Linux with 250 ticks a second.

| The waking thread | The spinning thread | Lateness in µs: median | 90% |
|---|---|--:|--:|
| `SCHED_BATCH`, niceness −5 | Niceness 5 | 2,194 | 3,612 |
| **Ordinary, niceness −5** | Niceness 5 | 94 | 109 |
| **Ordinary, niceness 0** | Niceness 5 | 81 | 103 |
| Ordinary, niceness 0 | Niceness −5 | 83 | 2,769 |
| The same, with a slice of 1 ms | Niceness −5 | 90 | 3,078 |

A high priority was thus worth nothing for the first 2 ms, and the roofline of about 80 µs needs only the ordinary policy.

## In a cluster

These are the means of each turn, in ms. The directory's and the upkeep's loops kept `SCHED_BATCH` in all three variants.

| | A question | A round | An entry's commit | CPU without background work | Switches a second |
|---|---|---|---|--:|--:|
| All threads `SCHED_BATCH` | 37, 36, 30, 28, 31 | 11, 17, 18, 13, 14 | 8, 9, 9, 7, 8 | | 7,700 |
| **Only background threads** | 18, 17, 17, 16, 17 | 7, 9, 7, 6, 6 | 5, 5, 5, 5, 5 | +6% | 12,900 |
| Also a slice of 0.5 ms for the network's thread | 19, 17, 18, 15, 16 | 7, 9, 6, 5, 6 | 6, 5, 6, 5, 6 | +6% | 14,700 |

At full speed, three nodes took 0.85, 1.09 and 1.07 million links a second with it, and 1.11, 1.07 and 1.06 without.
A shorter slice gains nothing more, and needs a system call that the C library lacks.
