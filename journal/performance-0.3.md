# The measurements of version 0.3

- **Decision:** None. This page compares whole versions, and says where the bottleneck has moved.
- **Stands:** yes.
- **Evidence:** Before and after, in alternating runs on a 32-core machine that ran nothing else. Its host had other tenants, and its cores appear to be hyperthreads.
- **Repeat it:** An outside load generator made these figures, and checked every answer against a plain union-find. `bin/bench --nodes 8 --pin 0` has similar workloads.

Nodes started cold, with one pinned core and 2 GB each. Two clusters ran side by side. No finished run had a wrong answer.

## Cuts, at `c4ca562f`, with the staged forest

| | 0.2.1 | Now | Target |
|---|---|---|---|
| A weekly cut alone, after a burst of 50 million links, s | Out of time, 40.8, 38.4 | 25.6, 23.7, 20.1 | 8 |
| That burst at full speed, 1,000 links/s | Out of time, 643, 524 | 471, 606, 521 | |
| Disk afterwards, all copies, bytes a link sent | 240, 230 | 142, 147, 148 | |
| A weekly cut beside 900,000/s of desk traffic, 81 million links in all, s | 61.8, 50.3, 49.1 | 62.4, 51.9, 61.8 | |
| Its p99 after the first 30 s, s | 16.5, 3.7, 13.3 | 15.5, 4.3, 5.8 | 1 |
| Its CPU, µs a link | 11.7, 9.9, 9.9 | 11.3, 9.2, 11.7 | |

"Out of time" means that the run and its check took over 270 s. The host held back the cores for about 350 s in all during the first run of each version, and during the third of the new one.

**The bulk build halves a cut alone, and gains nothing beside full load.** Its own thread took 47 to 64 s over all nodes, so 6 to 8 s of each core. That alone is the whole target.
At an earlier commit, the steps up to the last took 8 to 11 s: contracting 3 to 6.5, settling 1 to 3, and joining 2 to 2.5. The time of the last step, the copies, the catching up and the switch has not been divided up.
Beside the load the cores are full, and the build gets what is left.

## Where the CPU goes

These are seconds over all nodes in the quietest run of the cut beside load.

| Threads | 0.2.1 | Now |
|---|--:|--:|
| The JIT compilers | 189 | 178 |
| Messages between nodes | 129 | 108 |
| The feed | 74 | 76 |
| HTTP | 58 | 50 |
| Parsing | 54 | 55 |
| The build | | 50 |
| The index | 48 | 37 |
| The purge and other upkeep | 32 | 36 |
| All | 849 | 780 |

No step on a link's way has over a seventh, so no single fix reaches the targets. The compilers and the messages come first.

## Homes against the staged forest, at `fff2b9f6`

Both ran side by side at full speed, on eight nodes each. These are not fresh rates: the p99 was 5 to 13 s.

| | Staged | Homes |
|---|---|---|
| A scan of 24 million links, 1,000 links/s | 414, 520, 512 | 480, 634, 583 |
| Its CPU, µs a link | 17.7, 14.1, 14.2 | 17.8, 13.7, 14.7 |
| Its disk at the end, links included, bytes a link | 315, 328, 321 | 200, 177, 181 |
| Desk traffic, 48 million links, 1,000 links/s | 1,181, 1,124, 1,292 | 905, 914, 1,031 |
| Its CPU, µs a link | 6.8, 6.9, 6.2 | 9.1, 8.9, 7.9 |

Homes take a scan 14 to 22% faster, and desk traffic 19 to 23% slower. They may be at most 15% slower there to become the default.
On desk traffic their feed takes 66 to 72 s against 30 to 34, their directory about 22 s against under 7, and their messages 11 to 17 s more. Those are the next things to profile.
On the scan the nodes are evenly loaded, and the feed and the directory take 4.3 to 5.7 µs a link.

The longest time without a fresh answer was 4.0 s with homes, and 2.4 s without. Gaps of 43 to 98 s, seen with homes on starved cores, did not recur and are unexplained.

## Homes alone, against 0.2.1

The versions took turns, with a new seed for each pair. Cells list the runs in order. The *late* figures cover the links from 50% to 95% of the stream, which is the warmest part.
That is only 5 to 45 s, and it counts acknowledgements, so the ring may have lagged. The forest's disk is the folders `forest`, `stages` and `homes` at the last acknowledgement. It includes merges under way, and lacks eras still in memory.

### Full speed, at `f5419e68`

| Workload | Version | 1,000 links/s | The same, late | CPU, µs a link | The same, late | p99, s | Forest, bytes an entity |
|---|---|---|---|---|---|---|---|
| `Desk`, 100 million | 0.2.1 | 753, 1,083, 1,305 | 1,141, 1,466, 1,854 | 10.4, 7.0, 5.9 | 6.6, 5.0, 4.1 | 19, 16, 8.9 | 219 |
| | Now | 1,317, 1,602, 1,831 | 1,407, 1,846, 2,055 | 5.9, 4.9, 4.3 | 5.1, 3.9, 3.7 | 5.8, 5.8, 4.9 | 105 to 107 |
| `Sprawl`, 30 million | 0.2.1 | Out of time, 513, 423 | 1,217, 557 | 14.7, 17.9 | 5.6, 12.3 | 29, 23 | 212 |
| | Now | 589, 683, 730 | 835, 990, 1,206 | 13.2, 11.8, 11.2 | 8.5, 7.3, 6.3 | 11, 10, 15 | 135 to 143 |
| `Scan`, 50 million | Now | 800, 634, 1,012 | 911, 1,275, 1,176 | 13.6, 14.8, 10.7, with its cut | 8.2, 6.0, 6.1 | 6.9, 21, 5.1 | 108 to 130 |
| `Pairs`, 16 million | Now | 474, 670, 389 | 687, 662, 545 | 15.3, 12.9, 18.6 | 9.9, 11.6, 12.1 | 11, 8.5, 14 | 112 to 116 |
| `Chains`, 16 million | Now | 194, 264, 245 | 162, 231, 225 | 38, 28, 31 | 39, 28, 28 | 20, 14, 19 | 374 to 395 |

The weekly cut after that scan took **19.9, 20.4 and 16.0 s.** Its bytes an entity are for the 46.9 million entities before the cut, as counted in like runs. The other workloads ran without cuts.

I had allowed 235 s for all five workloads and their checks, which was too little for 0.2.1. It finished no run of the last three, so they were repeated with fewer links.
The host grew quieter from run to run, which favours the version that ran second. It held back the cores for 40 s in all during the first run of 0.2.1.

### Full speed, at `3d7ab2ad`

A stray `.mvn/maven.config` made the builds of `3d7ab2ad` and `cb25b0d3` skip their training run by default. So in this section and the next two, nodes probably started without their cache. Repeat those runs.

| Workload | Version | 1,000 links/s | The same, late | CPU, µs a link | The same, late | p99, s | Forest, bytes an entity |
|---|---|---|---|---|---|---|---|
| `Scan`, 30 million | 0.2.1 | 490, 535, 642 | 868, 771, 949 | 15.3, 14.1, 12.2 | 8.1, 9.2, 7.4 | 21, 16, 14 | 224 to 234 |
| | Now | 590, 824, 829 | 904, 1,262, 1,156 | 13.3, 10.0, 10.2 | 7.8, 6.0, 6.6 | 10, 8.2, 7.5 | 91 to 95 |
| `Pairs`, 8 million | 0.2.1 | 340, 375, 316 | 445, 510, 550 | 24, 22, 26 | 16.3, 14.5, 13.5 | 16, 17, 19 | 185 to 239 |
| | Now | 521, 576, 484 | 730, 573, 668 | 18, 16, 19 | 10.6, 13.6, 11.4 | 7.6, 7.6, 7.4 | 91 to 101 |
| `Chains`, 8 million | 0.2.1 | 190, 233, 247 | 224, 279, 319 | 44, 37, 36 | 32, 26, 23 | 30, 28, 27 | 334 to 373 |
| | Now | 161, 220, 210 | 179, 246, 182 | 50, 38, 40 | 35, 26, 35 | 22, 15, 17 | 277 to 342 |
| `Scan`, 50 million, on 24 nodes | Now | 1,435, 1,389, 1,389 | 1,555, 1,845, 1,774 | 15.8, 15.9, 15.7 | 12.2, 10.6, 10.8 | 5.4, 6.2, 5.8 | 99 to 103 |

**`Chains` is 6 to 15% slower than in 0.2.1, and 12 to 43% slower in its late part.** One run went 5.6 s without a fresh answer. It gains little from warming up, so a longer stream may be worse. It was not profiled.

The 24 nodes had no second cluster beside them. Their median is **1.7 times** that of eight nodes on the scan of the same size, and 1.5 times late. The target is 2. Their stream lasted only 35 s, and each node compiles the same code.

### At a fixed rate, at `3d7ab2ad`

The first two rows ran side by side, for 80 s. The third ran for 60 s, and there was time for only two runs. Version 0.2.1 was not run again: [its figures](#cuts-at-c4ca562f-with-the-staged-forest) are above.

| | Warm-up, s | Median, s | p99, s | p99 during the cut, s | The cut, s |
|---|--:|---|---|---|---|
| `Desk` at 900,000/s, with a cut at 40 s | 30 | 0.36, 0.34, 0.38 | 0.94, 0.86, **1.12** | 0.98, 0.92, **1.16** | 37, 30, 38 |
| `Scan` at 600,000/s | 40 | 0.31, 0.30, 0.29 | 0.94, 1.93, 0.63 | | |
| `Scan` at 900,000/s on 16 nodes, with a cut at 30 s and then a kill | 20 | 0.46, 0.40 | **2.6, 2.7** | 2.7, 2.5 | 41, 40 |

In their first ten seconds, the three had a p99 of 6 to 9 s. `Desk` was within 2 s after 20 s, and the scan on eight nodes after 30 to 50 s.
The 16 nodes went at most 2.0 s without a fresh answer. The ten seconds with the kill had a p99 of 2.6 s in both runs, and each run had another slow stretch, of 3.6 and 2.9 s.

### Growth and views, at `cb25b0d3`

There was time for only one run of each. The growth used [the earlier method](adding-shards.md#the-rate-after-growing): the links saved equalled those acknowledged, and no answers were checked.

| 24 nodes | Million links/s, in steps of about ten seconds | In the last 30 s |
|---|---|--:|
| Grown from 3, for 180 s after `shards grow` | 0.5, 2.2, 1.8, 2.9, and then 4.2 to 4.9 | 4.7 |
| Founded so, for 60 s | 0.8, 1.5, 3.5, 4.0, 4.4 | 4.2 |

The grown cluster's new forest served after 38 s, and the dip ended with that. It meets the target of 80%, unless the founded one would have passed 5.9 million with more time. The sender may have limited both.

`bin/bench` offered eight nodes 1.3 million links a second of `office` for 55 s, beside a second such cluster with eight views. **Without views the rate was not held:** in the last 20 s it was
still draining the cold start's backlog, at 1.6 million a second and 4.6 µs a link, with a p99 of 5.0 s. Its answers were right.
**The run with views gave no result** within the 115 s that I allowed for it and its checks. [Later runs](views.md#eight-nodes-on-a-quiet-machine) found that eight views fall behind at half that rate.

## The release against 0.2.1, at `67aaca9d`

The trained cache was present. One cluster took `Desk`, `Sprawl` and `Pairs` at full speed, and the other `Scan`, its cut, and `Chains`. [The published table](#eight-nodes-at-full-speed) lists each run's rate and CPU.

The host held back the cores for 1,160, 791 and 571 s in the runs of 0.2.1, and for 567, 599 and 7 s in those of the release. That favours the release in every pair.
I had allowed 230 s for the scan with its cut and check, and 300 s for a whole run. On that host it was too little again: 0.2.1 finished neither `Scan` nor the `Chains` behind it.

| | 0.2.1, p99 in s | Now | 0.2.1, bytes of disk a link | Now |
|---|---|---|--:|--:|
| `Desk` | 19, 16, 16 | 8.6, 7.5, 5.1 | 63 | 58 to 59 |
| `Scan` | | 10.4, 9.9, 8.0 | | 126 to 131, after its cut |
| `Sprawl` | 24, 30, 18 | 14, 16, 12 | 190 to 191 | 197 to 200 |
| `Pairs` | 28, out of time, 28 | 7.6, 10.6, 7.9 | 656 to 658 | 384 to 393 |
| `Chains` | | 14, out of time, 10 | | 551 to 569 |

The cuts took 18.9, 20.3 and 16.9 s. The longest time without a fresh answer was 3.1 s, against 1.9 in 0.2.1.

[The runs against the first version and Neo4j](#the-first-version-and-neo4j) were at `0b644e34`, with the cache. Neo4j ran beside the first version, and its first run took over 170 s.
Beside the new one ran 16 million links of `Chains`: out of time at 130 s, and then 264,000 and 274,000 a second, with cuts of 18.4 and 18.3 s.

## Why `Chains` is slow

Late in those runs the mean node was half idle, and the busiest had 79 to 88% of its core in use. A profile on an overloaded machine gave the feed 28% of the CPU, the compilers 16, the ring 12 and messages 10.
Half of the feed is lookups of names and sets in runs, and three tenths is their `preadv2` alone. The ring's share falls on the builder and the stage before it. Those nodes are homes too, so every round waits for them.

A trace showed that under 16 nodes, senders get credit for only 1 s of lag, or 250,000 links. Large rounds then alternate with tiny ones. I took that for the root cause, and it was only a small part.
[These variants](../experiments/chains/variants.patch) ran at `0b644e34`. The first two ran side by side, in turns with the last two.

| Variant | `Chains`, 10 million, 1,000 links/s | A question's p99, s | Refused | `Scan`, 24 million, 1,000 links/s |
|---|---|---|---|---|
| **As released** | 234, 266, 318 | 2.6, 2.3, 3.0 | 0, 0, 0 | 900, 887, 966 |
| Credit for 2 s | 257, 286, 321 | 3.9, 4.0, 3.5 | 1, 0, 50 | 934, 862, 941 |
| That, and the ring's thread at normal priority | 333, 321, 362 | 3.9, 6.6, 3.7 | 0, 26, 0 | 798, 786, 905 |
| The same with credit for 3 s | 338, 331, 340 | 8.0, 9.7, 7.7 | 31, 70, 79 | 794, 859, 907 |

None was kept. The best takes chains 14 to 42% faster, but a scan 6 to 11% slower, and questions begin to be refused.

## Next

- **`Chains`:** the builder's core is the limit, so take homes off that node, or overlap rounds. Combining a round's lookups at each home would save system calls.
- **The cut:** in a profile after 30 million links, the build had 54% of the CPU, the compilers 22 and messages 9. Of the build, reading and contracting took 35%, and settling and writing 16 each. No fix was tried; [the earlier list](tuning-cuts.md#next) stands.
- **Repeat with the cache:** `Scan` and `Chains` against 0.2.1, with ten minutes for a run; the fixed rates; and 24 nodes.
- **Never measured:** the highest rate that is held, TLS at full speed, logs through `send` and `kafka`, and 64 processes. Power cuts and overload were not measured again.

## The tables that were published with 0.3

### Eight nodes at full speed

The versions took turns, three times each, and the cells list the runs in order. Nodes started cold, with their trained cache, and 60 analysts asked questions.
Every answer of a finished run was checked, and none was wrong. A dash is a run that did not finish in the time allowed.
Two clusters shared one virtual AMD EPYC machine of 32 hardware threads, and the page cache was not limited.

The machine was shared, and only the third run of 0.3.0 had all its CPU. So compare the versions by the first two runs. Rates and CPU include the cold start, and CPU is summed over all nodes.

| Links sent | 0.2.1, 1,000 links/s | 0.3.0 | 0.2.1, µs of CPU a link | 0.3.0 | Target |
|---|---|---|---|---|---|
| `Desk`, 60 million | 701; 812; 700 | **978; 973; 1,381** | 10.1; 9.6; 11.0 | **7.4; 8.2; 6.0** | 3.5 million/s at 2 µs, when warm |
| `Scan`, 50 million | –; –; – | **564; 590; 883** | | **15; 17; 12,** with a cut | 2 million/s at 3 µs, when warm |
| `Sprawl`, 16 million | 316; 283; 371 | 494; 394; 644 | 23; 27; 21 | 16; 20; 12 | No slower |
| `Pairs`, 8 million | 222; –; 218 | 516; 347; 623 | 37; –; 37 | 21; 26; 14 | No slower |
| `Chains`, 8 million | –; –; – | 247; –; 359 | | 35; –; 26 | No slower |

At full speed links queue up, so p99 was 5 to 16 s. In 0.2.1 it was 16 to 30 s. No node held more than 1,018 MiB.

The only finished comparisons of `Scan` and `Chains` with 0.2.1 are [earlier runs](#full-speed-at-3d7ab2ad), in which nodes probably lacked their cache.
There `Scan` was 1.2 to 1.5 times as fast, and `Chains` was **6 to 15% slower.**

The target for the forest's disk is 100 bytes an entity, with all copies. In [earlier runs](#homes-alone-against-021) it took **105 to 107** on `Desk`, 91 to **130** on `Scan`,
**135 to 143** on `Sprawl`, 91 to **116** on `Pairs`, and **277 to 395** on `Chains`. In 0.2.1 it took about 220, and 350 on `Chains`.

### The first version and Neo4j

These ran in turns in the same way, on a quiet host. Neo4j was embedded, with eight cores and 16 GB. It kept one copy, used no network, and answered no questions meanwhile.

| | Neo4j | First version (`8eeac64`) | 0.3.0 |
|---|---|---|---|
| `Desk`, 1,000 links/s, for 40 million links (20 in Neo4j) | –; 355; 381 | 1,187; 1,230; 1,213 | 1,305; 1,409; 1,258 |
| `Scan`, 1,000 links/s, for 20 million | Not run | 652; 600; 701 | 804; 869; 895 |
| A weekly cut after that scan, s | Not run | 13.8; 12.4; 11.2 | 21.5; 12.1; 8.3 |

The goal is ten times Neo4j's rate, and the result is **3.3 to 4.0 times.** Neo4j then needed 1.6 and 1.9 s to work out the groups, and 58 and 57 s for a weekly cut of its links.
