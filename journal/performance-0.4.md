# Version 0.4 against 0.3.1, on one machine

- **Decision:** None. This page compares whole versions.
- **Stands:** yes.
- **Evidence:** Before and after, in three alternating runs on a virtual AMD EPYC machine of 32 cores that ran nothing else. Its host had other tenants.
- **Repeat it:** An outside generator and checker made the figures of `Burst`, `Desk`, `Scan` and `Pairs`. `bin/bench` has similar workloads, and made the others with the commands below.

**The release is about as fast as 0.3.1 and takes a tenth less CPU, but every target for CPU is missed.** The first section has those figures. At earlier commits, three cold nodes were a quarter to a half slower, and the slowest answers through a cut and a crash came about a quarter sooner.

Version 0.3.1 is `e6416afd`. Nodes started cold, with their trained cache, one pinned core and 2 GB each. Cells list the runs in order, and 0.3.1 ran first in each pair.
*p99* is the slowest 1% of the times from when a batch was due to a fresh answer about one of its links. No checked answer was wrong.
Nodes talked over loopback, where a message costs far less than [between real machines](sixty-four-machines.md). So these runs say little about what fewer messages gain there.

## The release

[The table](../docs/performance.md#throughput-and-cost) is of `4a509fa3`. The two changes to the product after it concern large clusters. [What won the speed back](compiler-and-caches.md) was mostly the compiler's priority.
The seeds were 41 to 43, on which nothing had been tuned. The five generators shared seven cores. Our own made the log and the requests of one link, and ECS was not run.

The cores waited for the host for **99, 65** and 3 s in the runs of 0.3.1, and for **15,** 0.7 and 0.8 s in the new ones. That flatters the new version in two pairs.
In the third, the rates of `Desk` and `Sprawl` are equal, `Scan` is 9% faster, `Pairs` 5% faster and `Chains` 3% slower. The CPU of `Desk` and `Scan` is 11 and 10% less.

These are the medians of warm nodes, in ns a link. The index's thread is over the whole run, until it rested. What other threads did after the last link is left out here, such as late summaries and copies of the index.

| Threads | `Desk`, 0.3.1 | Now | Roofline | `Scan`, 0.3.1 | Now |
|---|--:|--:|--:|--:|--:|
| The index | 1,838 | 1,155 | 250 | 2,831 | 1,784 |
| The feed and the homes | 1,170 | 1,112 | 570, with the directory | 2,070 | 2,001 |
| The directory | 193 | 219 | | 2,142 | 2,041 |
| Parsing | 633 | 464 | 230 | 775 | 572 |
| HTTP | 322 | 283 | 50 | 449 | 345 |
| Connections between nodes | 545 | 517 | 150, with Ratis and the main loop | 1,048 | 940 |
| Ratis | 278 | 249 | | 435 | 392 |
| The main loop | 203 | 158 | | 344 | 260 |
| Upkeep | 51 | **175** | 60 | 143 | **362** |
| The optimising compiler | 316 | 258 | 0 | 545 | 507 |
| Collections | 92 | **123** | 0 | 243 | **290** |
| **All** | **5,821** | **4,920** | **1,300** | **11,448** | **10,160** |

The gain is in the index and the parser. Summaries take a part of it back. The standbys no longer show in the feed or the directory.
Warm figures of `Scan` vary by a third, probably because its last half minute may or may not include a wide merge. The index cost nearly twice what [it does alone on a core](index-speed.md).

| Three cold nodes | 0.3.1: the cut, s | Now | 0.3.1: CPU, µs a link | Now |
|---|---|---|---|---|
| `Pairs` | 28, 36, 26 | 25, 23, 23 | 43, 43, 34 | 32, 30, 31 |
| `Sprawl` | 25, 32, 29 | 33, 26, 28 | 47, 44, 42 | 47, 36, 40 |
| `Chains` | 36, 32, 34 | 33, **41,** 35 | 57, 51, 50 | 51, **55,** 49 |

The figures of requests include the compilers and what an idle node takes. Their cold start had 0, 9 and 0 refusals in 0.3.1, and now **550,** 0 and 0, which we did not look into. About one point of an idle node's share was still the compilers.

## Cost, at `9a882b10`

Six clusters ran side by side, and their generators shared nine cores. The cores waited for the host for **159,** 0.2 and 0.2 s in the runs of 0.3.1, and for **55,** 6.5 and 0.7 s in the new ones. So the first pair says little.
Five clusters had three nodes, and 60 analysts who asked all five kinds of question. `Pairs`, `Sprawl` and `Chains` include a cut.
CPU runs until the index rests. The streams lasted only 11 to 51 s, so **the cold start and the closing questions are much of it.** These figures compare the versions, and cannot be held against the targets.

| Links sent | Version | 1,000 links/s | CPU, µs a link | p99, s | The cut, s |
|---|---|---|---|---|---|
| `Desk`, 10 million at 250,000 a second | 0.3.1 | 248, 248, 248 | 11.7, 14.4, 15.4 | 20.9, 3.9, 2.0 | |
| | Now | 231, 247, 248 | 15.0, 12.5, 11.4 | 20.2, **9.2, 3.5** | |
| `Scan`, 7 million | 0.3.1 | 163, 310, 293 | 20.9, 13.0, 14.0 | 21.6, 9.4, 11.6 | |
| | Now | **136, 170, 166** | 22.7, 19.6, 20.7 | 29.1, 22.3, 19.5 | |
| `Pairs`, 2 million | 0.3.1 | 79, 175, 139 | 60, 34, 38 | 24.3, 10.7, 12.6 | 31, 16, 18 |
| | Now | **66, 89, 102** | 64, 52, 52 | 30.2, 20.8, 15.9 | 36, 29, 29 |
| `Sprawl`, 3 million | 0.3.1 | 84, 170, 138 | 56, 33, 36 | 29.7, 16.1, 16.5 | 35, 19, 22 |
| | Now | **85, 93, 106** | 58, 50, 45 | 29.0, 26.6, 21.0 | 39, 33, 27 |
| `Chains`, 1.5 million | 0.3.1 | 72, 119, 114 | 89, 56, 63 | 20.5, 8.4, 14.1 | 33, 17, 20 |
| | Now | **62, 77, 71** | 91, 80, 78 | 23.7, 18.1, 20.5 | 38, 29, 27 |
| `office` on eight nodes, [as below](#until-the-index-rests) | 0.3.1 | 1,159, 905, 905 | 7.5, 6.4, 6.6 | 5.2, 0.41, 0.46 | |
| | Now | 1,051, 1,114, 920 | 7.6, 6.6, **8.2** | 2.6, **3.2, 1.7** | |

`Desk` is cheaper in the two quiet pairs, because [the search for shorter chains has a budget](profiles-of-whole-nodes.md). All else is dearer, and the cold start takes longer.

### What is slower

Four clusters then took that `Scan` side by side, twice. The earlier version is `61151e15` with the cheaper summaries and fingerprints. The later is `f03a8b6a`.

| 1,000 links/s | The compiler's usual passes over loops | Fewer passes, as shipped |
|---|---|---|
| The earlier version | 204, 254 | 225, 271 |
| The later version | 165, 189 | 159, 212 |

So the compiler's options are not the cause. **The commits in between cost 19 to 29%,** most visibly in the feed, the directory and the main loop.
Eight builds then took that `Scan` side by side, six times, with one core for each generator. These are 1,000 links/s.

| Build | Runs | Median |
|---|---|--:|
| `61151e15` | 167, 174, 210, 202, 218, 237 | 206 |
| With repeated rounds, `6a68909d` | 168, 192, 239, 215, 209, 212 | 210 |
| With standby homes, `16ab7bf2` | 157, 172, 198, 190, 184, 193 | 187 |
| With takeovers, `83747aca` | 144, 165, 199, 182, 200, 172 | 177 |
| With the threads of rounds further ahead | 153, 156, 156, 168, 175, 150 | **156** |
| The same without that boost, as small clusters now run | 156, 154, 191, 188, 190, 177 | 182 |
| Without it, and with the directory's old priority | 173, 157, 172, 172, 178, 186 | 172 |
| With it, and with the directory's old priority | 145, 155, 185, 166, 173, 184 | 170 |

**Standbys cost about a tenth, and the boost as much again.** Each build kept its cores in all runs, so differences of 5% mean nothing. The boost gains only where a round waits for the worst of many nodes, so it now begins at 24 members.
Standbys add about 0.6 µs a link to the feed, and 0.7 to the directory, where both copies write each era's run. [Having one write it](compiler-and-caches.md#what-lost) gained little.
Version 0.3.1 was not in these two runs, so the earlier version may be slower than it too.

## Fresh answers, at `6942a383`

`Burst` is a scan with a weekly cut at its middle. A node crashes a second later, and stays away for 15 s. Sixteen nodes took 90 million links at 900,000 a second, and the generator had the other 16 cores.
Sixty analysts asked `connected`, `group` and `summary`. The waits leave out the first 30 s. Each run checked 19,000 to 22,000 answers, and all had the same seed.

| | 0.3.1 | Now | Target |
|---|---|---|---|
| p99, s | 4.24, 3.86, 3.04 | **3.10, 2.96, 2.71** | 1 |
| Median, s | 0.47, 0.39, 0.45 | 0.44, 0.44, 0.42 | |
| Worst, s | 5.5, 5.0, 3.7 | 3.8, 3.9, 3.4 | |
| Longest time without a fresh answer, s | 4.23, 3.05, 2.46 | 2.43, 2.69, 2.47 | |
| An acknowledgement's p99, s | 2.5, 2.1, 1.7 | 2.7, 1.5, 1.7 | |
| Longest time without one, s | 2.5, 1.3, 1.1 | 1.1, 1.1, 1.7 | |
| A question's p99, s | 2.0, 2.8, 2.0 | 0.9, 1.1, 1.3 | |
| Stale answers | 28, 7, 1 | 3, 1, 9 | |
| Refusals | 44, 9, 7 | 2, 6, 3 | |
| The cut, s | 62, 57, 59 | 61, 58, 63 | |
| The repair after the crash, s | 21, 9, 11 | 18, 19, 22 | |
| CPU, µs a link | 15.8, 14.5, 15.0 | 16.1, 15.1, 16.2 | |
| Disk at the end, all copies, bytes a link | 144, 153, 162 | 186, 217, 188 | |
| Peak memory of a node, MiB | 1,028, 1,042, 1,044 | 1,076, 1,089, 1,076 | |
| The cores' wait for the host, s in all | 1.4, 0.7, 1.3 | 3.7, 0.9, 2.8 | |

The p99 is lower in each pair, by 11 to 27%, but the best run of 0.3.1 beats the worst new one. Questions gain most clearly: their p99 is about halved.

**CPU is 2 to 8% higher in each pair, and the disk holds 16 to 42% more at the end.** Without a cut or a crash, `Scan` takes the same disk in both versions (below).
So the extra bytes may be files that still wait to be deleted. That is a guess: the folders were not looked at.

## Cost, at `300c0a43`

Two clusters ran side by side, each with its generator on its own 16 cores. One took `Desk`, `Scan`, `Pairs` and `Chains` in turn. The other ran the two commands below, and then `Sprawl`. The seed was 7, except for the questions about links.

The cores waited for the host for **56.6,** 0.5 and 2.4 s in the runs of 0.3.1, and for 7.2, 1.8 and 1.2 s in the new ones. That favours the new version in the first pair, which is the only one that it clearly wins.

### Eight nodes at full speed

There were no cuts or faults, and 60 analysts asked all five kinds of question about groups. CPU is summed over all nodes. It includes the cold start and the closing questions, and leaves out what the index had not yet done.
The streams lasted only 9 to 35 s, so these are not the figures of warm nodes, which the targets are for.

| Links sent | Version | 1,000 links/s | CPU, µs a link | p99, s | Disk, bytes a link |
|---|---|---|---|---|---|
| `Desk`, 40 million; target 2.5 µs | 0.3.1 | 1,133, 1,630, 1,384 | 7.7, 5.5, 6.4 | 7.5, 4.3, 5.9 | 61, 61, 61 |
| | Now | 1,280, 1,276, 1,375 | **6.8, 6.9, 6.4** | 5.5, 4.6, 5.1 | 62, 61, 61 |
| `Scan`, 24 million; target 6.5 µs | 0.3.1 | 888, 1,003, 846 | 9.7, 9.0, 10.4 | 6.0, 4.8, 7.1 | 180, 188, 176 |
| | Now | 923, 831, 847 | **9.5, 11.1, 10.3** | 5.6, 6.0, 6.3 | 180, 187, 182 |
| `Pairs`, 6 million; target no slower | 0.3.1 | 548, 637, 662 | 27.2, 24.0, 21.7 | 7.7, 6.9, 6.8 | 315, 313, 315 |
| | Now | **559, 534, 461** | 28.7, 28.3, 31.6 | 7.1, 8.4, 8.9 | 329, 337, 322 |

The medians of `Desk` and `Scan` are 8 and 5% slower, which is within the spread of 0.3.1. **`Pairs` is 16% slower at the median, and every new run took more CPU than any old one.** It was not profiled.

### Until the index rests

The new harness drove both versions, with the `office` workload.

```sh
bin/bench --nodes 8 --pin 16 --launcher CHECKOUT/bin/ringstream --rate 900k --warm-up 25 --duration 15 --seed 7 --until-rest
```

| | 0.3.1 | Now |
|---|---|---|
| 1,000 links/s; more than 900 drains the cold start's backlog | 1,035, 908, 903 | 901, 902, 914 |
| CPU, µs a link | 7.5, 6.4, 6.9 | 7.4, 8.1, 7.6 |
| The same, until the index rests | 8.2, 6.6, 7.4 | **8.0, 8.8, 8.1** |
| The index's thread | 0.86, 0.71, 0.77 | 0.58, 0.61, 0.61 |
| p99, s | 2.32, 0.42, 0.52 | 0.60, **1.59, 1.34** |
| Disk, bytes a link | 65, 65, 65 | 67, 67, 67 |

The index's thread is a fifth cheaper, but the whole is 11% dearer at the median. In the two quiet pairs the p99 is also worse. Only 15 s were measured, so one pause decides it.

### Questions about links

Three nodes took 4 million links, and then 29,000 a second while one analyst asked. This benchmark does not check answers. Each kind was asked only 44 to 66 times a run, and `connected` about 500 times.

```sh
bin/bench index --nodes 3 --pin 16 --launcher CHECKOUT/bin/ringstream --links 4M --seconds 18
```

| ms | 0.3.1, median | Now | 0.3.1, worst | Now |
|---|---|---|---|---|
| `connected` | 16, 15, 14 | 9, 9, 9 | 87, 52, 50 | 39, 71, 43 |
| Links | 18, 13, 14 | 16, 13, 16 | 38, 43, 32 | 58, 44, 58 |
| Neighbours | 21, 19, 14 | 20, 17, 18 | 199, 88, 100 | 92, 130, 105 |
| Search | 29, 28, 25 | 29, 27, 32 | 55, 57, 52 | 62, 80, 79 |
| A path between near entities | 23, 20, 16 | 20, 17, 19 | 101, 122, 78 | **410, 223, 702** |
| A path between any two | 15, 17, 19 | **32, 36, 46** | 797, 562, 643 | 666, 874, 820 |
| `reach` | 86, 58, 52 | **90, 115, 98** | 554, 332, 373 | 518, 455, 521 |

The index's thread took 490, 413 and 472 ns a link in 0.3.1, and now 331, 429 and 413.

**Each of those runs asked different questions,** which explains most of the difference. With the same questions, on a very busy machine and about `83747aca`, the medians of `reach` were 107, 110 and 105 ms in 0.3.1, and now 84, 115 and 129.
Paths between any two took 165, 120 and 141 ms, and now 47, 82 and 90. Each kind was asked 29 to 42 times a run. Before that was known, we concluded this:

`reach` is still slower, 1.7 times at the median, after [the correction to the merges](index-speed.md#wrong-guesses). The number of runs does not explain it: the cluster had 72 before the questions began, against 108 to 126.
The newest links, which wait to be indexed and must be scanned, are one suspect. That was not tested. Under half of the pairs asked about were connected, so the median of paths between any two is a weak figure.

## What failed

I allowed 190 s for each run of the second benchmark, which was too little. **`Sprawl` (12 million links) and `Chains` (5 million) came last, and finished in neither version.** So nothing here shows that they are no slower.

## Next

- List the folders after `Burst` on sixteen nodes. On five, [the versions took the same disk](profiles-of-whole-nodes.md#regressions-that-were-not-there).
- Run `Pairs`, `Sprawl` and `Chains` for long enough to warm up, and profile `Chains`.
