# The controller pulls steps from the builder's notes, and no era retires before it has

- **Decision:** a builder notes what each bundle did to groups. The active controller has the stage fold those notes between two vectors of positions, and commits the result as a step. An era retires only once the feed has passed it, and a new ring epoch ends a round where the feed stands.
- **Stands:** yes.
- **Evidence:** the simulation, tests on real processes, and three alternating runs on a quiet machine. The rivals were reasoned about.
- **Repeat it:** `ChangesThroughLossTest`, `ChangesIT`, any seeds of `bin/simulate`, and the commands under [What it costs](#what-it-costs).

## The problem

A desk could ask only about names that it already suspected. The builder sees every merge, with the ids and sizes before it, but it may be replaced, fed again, or set back by a whole era.
The feed had to be exact through all that, and leave the rounds alone.

## The options

| Question | Option | Verdict |
|---|---|---|
| How do changes leave the builder? | It keeps one map of the open step, which returns to the head with a ring message | That was the plan. The map depends on where steps were closed, so the head's log, the resume point and every takeover would have to know that too. |
| | Each result carries its raw events to the head | About 25 bytes for each growth on the path of every round, and a lost head takes them with it. |
| | **It keeps raw events, and the controller asks for a stretch** | Chosen. The events follow from the bundles alone, so a stage that is fed again has them without a line of code. No ring message changed. |
| How is a stretch named? | Marks that the head sends | They would have to enter the head's log. |
| | The totals of entities and joins | They identify a state only if the ring has passed through it, and nobody knows them at a cut's watermark. |
| | **Positions** | Chosen. Every event has the address of a link of its round, so the end of any round divides the notes. |
| What if an era retires first? | The checkpoint carries the open step | The head would have to fetch it before it reports the era's end. |
| | **It does not** | Chosen. It is one condition in `EraReconciler`. The fold takes milliseconds, and writing the era's files a second or so. A stage that fails for 5 s without being replaced costs a gap, and its era goes on. |
| Where are the steps? | In the memory of two nodes | That needs its own repair after every restart. |
| | **In the controller's state** | Chosen. The round that finishes a cut also deletes the steps, so no reader can see both. The price is that each snapshot writes them again, on the thread that applies the log. So they get 8 MiB, and not the planned 16. |

So a new ring epoch always begins at or before the feed's positions. Its head is told those with each watermark, and ends one round there (`WatermarkResponse.limitFrom`). The same rule lets the first step after a cut begin exactly at the cut's watermark.

An era often ends between two watermarks. The controller then commits the open step whole, and hands it to the next stage. It first closes a step at the era's last watermark, so that the open one is usually a single round.

## What it costs

**The builder.** One thread passed 100,000 growths through a stage and folded them. These are three alternating runs on a busy machine, each the best of 40, in ns of CPU for each growth.

| Sets that grow | The stage before | The stage now | The fold |
|---|--:|--:|--:|
| 3,000 | 134, 119, 177 | 151, 156, 174 | 45, 40, 55 |
| 60,000 | 184, 247, 190 | 187, 187, 218 | 87, 82, 113 |

The roofline is one write of 25 bytes and one probe of a table, or about 20 ns while the table is in the cache. At 200,000 growths a second, the whole is 1 to 2% of one core of the cluster, so it was not tuned. The fold is not on the ring's loop.

**A cluster.** Four clusters of five pinned nodes ran side by side, before (`4de81b92`) and after, three times in turn. No answer was wrong. The host held up the first run of the earlier version most.

    bin/bench --nodes 5 --pin 0 --warm-up 25 --duration 35 --ask connected,group --seed 11 --workload scan --rate 400k --dir DIR
    experiments/changes/delay.py DIR 22 16

| Links a second | CPU, µs a link, before | After | p99 from send to answer, s, before | After |
|---|--:|--:|--:|--:|
| `office`, 400,000 | 9.1, 8.3, 8.1 | 7.7, 8.2, 8.4 | 0.57, 0.52, 0.46 | 0.53, 0.53, 0.49 |
| `scan`, 400,000 | 9.8, 9.8, 9.6 | 9.4, 9.8, **10.4** | 8.9, 4.3, 3.7 | 6.0, 5.5, 2.2 |
| `tangle`, 100,000 | 31.8, 31.1, 31.5 | 29.1, 31.2, **32.3** | 9.7, 2.8, 2.4 | 3.5, 4.3, 2.2 |
| `scan`, 300,000, the builder killed, one reader | 14.2, 13.6, 13.1 | 12.7, 13.5, 13.2 | 5.7, 5.2, 3.4 | 4.9, 4.8, 5.1 |

No median of the CPU rose, and the runs spread by up to 12%. So no cost shows, but these runs cannot prove one under 3%. **The fresh rate itself was not searched for.** The last three rows were at the limit of those nodes.

**The delay** is from the moment that the status shows a watermark until the feed has reached it. The target was a p99 of 2 s.

| The last row's cluster | Median, ms | p99, ms | Gaps |
|---|--:|--:|---|
| Before the kill, about 90 samples a run | 882; 856; 727 | **2,332**; 1,611; 1,424 | None |
| Through the kill | 960; 1,475; 1,058 | **9,849; 9,688; 9,871** | **One `overflow` in each run** |

With room to spare, on a busy machine, single runs had a p99 of 0.9 s at 30,000 links a second, and 1.1 s at 150,000 with the builder killed.

## What is still missed

**A saturated cluster can have a gap after one node's loss,** as above. We kept no logs of those runs. Four more on a busy machine, at 130,000 to 300,000 links a second, had no gap, and their longest delay was 5.4 s.
The likely cause is that the head aims at the newest watermark and passes all others, so that one step lasts the whole catch-up. It then spans eras, and has over the 12,000 rows that fit a round's entry.
The remedy would be for a head that is behind to stop at a watermark about once a second. It hears them all, so that needs no message, but it changes the size of rounds after a loss.

Not measured: 64 machines, what a snapshot with 8 MiB of steps does to the slowest acknowledgements, and many readers of full steps.

## What went wrong

| What | Why, and the remedy |
|---|---|
| **A step that lacked merges,** in seed 12000028. Nearly 200 seeds had passed by then. | We took the head's progress for a point that the builder has applied. But the bundles of a round that ends an era go ahead as a *part*, which carried the round's end, and the builder applies no part by itself. Nobody had needed that report to be exact. A part now carries the point before it, and a stage declines to fold what it has yet to apply. No release had the bug. |
| Views passed over the feed's positions after a new ring epoch, in 3 of the first 8 seeds | A view's window may read past its end, up to the round's target. The stop has to bound that too. The fold's own check of each address caught one of the three, and the judge another. |
| The Python client asked again for ever | It knew a reply under `/v1/changes` by the members of the feed of links. Its test is a long one, and had not been run. |

The checks in the fold are therefore no proof: they miss a window that straddles the start and is counted as before it. Exactness rests on the stop, and on the simulation's judge, which runs in every seed.

Links show their present tags, although steps otherwise never change. A purge writes a tagging into the links, so the earlier tags cannot be read.
