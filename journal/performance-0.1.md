# The measurements of version 0.1

- **Decision:** none. This entry keeps every run of version 0.1, when the whole forest was in memory.
- **Stands:** as history only. [docs/performance.md](../docs/performance.md) says what holds now.
- **Evidence:** before and after, against the baseline `8eeac64`, and beside Neo4j.
- **Repeat it:** check out `2b18123`, and run the commands at the end.

Eight one-core nodes keep a scan fresh at 900,000 links a second in most runs, **but in only one of the last three,** and sixteen keep ordinary traffic fresh at
4.5 million. Sixty-four machines took 900,000 a second on top of 5.3 billion links, through a cut and a loss. **There, cuts
miss their target, and so do the slowest answers after the loss.** No run that reached its verdict lost a link or gave a
wrong answer.

## Targets and results

*Send-to-answer* runs from when a batch was due to a fresh answer about one of its links, and p99 is its slowest 1%.
A rate is *held* if p99 is within 2 s for 90 s and no backlog grows. Figures are from single runs unless several are
listed. The code is now `e6bec74`, whose runs measured 60 s. `841e74b`, `1f6a777`, `ce3f8a9`, `ddaf7fe` and `f418c88` lack some of its [last cures](reading.md), none of which
was for the speed of links; `e76ea17` and `2ce2eaf` also lack those for losses.

| Target | Result | Commit | Verdict |
|---|---|---|---|
| `Scan` at 900,000/s | p99 **2,825**, 1,618 and **5,594** ms; before, 1,246, 1,144 and 989 | `e6bec74`; `841e74b` | **Missed** in two runs of three. Earlier commits [**missed** it](#against-the-baseline) in three of fifteen, once by 15 s |
| `Desk` at four times Neo4j's rate | Neo4j took 332,000 and 398,000/s on eight cores. At 1,600,000/s, p99 266, 233 and 1,057 ms; at 2,000,000/s, 1,126, 330 and **3,890** | `e6bec74`; `2ce2eaf` | Met; missed once on a slower host |
| `WeeklyCut` at 900,000/s, p99 within 2 s | 265, 857 and 1,228 ms on a crowded machine; before, 205, 183 and 184 | `e6bec74`; `841e74b` | Met |
| `NodeLoss` at 900,000/s, none over 10 s | 4.1, 6.7 and 2.8 s on a crowded machine. On other hosts 5.2 to 9.1 s, and before that 8.6 to **10.1** | `e6bec74`; `ce3f8a9`; `f418c88` | [Met](after-a-loss.md) in three runs of three; not every node's loss was tried |
| After a loss with full stages, at half the fresh rate: every producer acknowledged in 5 s, fresh answers in 10 | 2.0 to 3.6 s, and 1.1 to 3.5 s, at 450,000/s | `ce3f8a9` | [Met](#failures) in six runs of six. At 550,000/s on a contended host, batches had waited up to 11 s |
| One producer sends three fifths of 900,000/s | p99 140 ms once warm; 1,403 and 4,000 ms while catching up from a cold start; the shards' copies on two disks compared held 151 to 153 MiB each | `ddaf7fe`; `e76ea17` | Met once warm |
| 40,000 connections to 16 nodes at 900,000/s | Held, with p99 1,110 ms; on separate machines only 400,000/s | `f418c88`; `e76ea17` | [Met](#forty-thousand-connections) on pinned cores |
| At 29,000/s, p99 under 250 ms and questions under 100 ms | 109 and 42 ms on 8 nodes; 164 and 87 ms on 64 | `e76ea17` | Met |
| An idle node uses under 5% of its core | 2.6 to 4.6% from 90 s after a small load; up to 9.9% before that | `e76ea17` | Met once settled |
| A cut reads 2 million links/s on each node | 2.1 to 3.9 million on 8 nodes, with the desk's share of entities; 113,000 on 64 machines under load, with eight times that share | `e76ea17` | Met on 8; [**missed**](#cuts) on 64 |
| A cut feeds the ring at most a twentieth of the links, or twice its tree links | 1.2 to 2.0% on 8 nodes; 1.98 times on 64, live links included | `e76ea17` | Met |
| At most 32 bytes a block | 31: a stage of 610 MiB holds 20.6 million | | Met |
| At most 12 bytes a link a copy on `Desk` | 9.3 to 10.1; on `office`, 11.3 | `75fe4f7`; `e76ea17` | Met |
| A slow ring throttles ingest and loses nothing | Throttled to 304,000/s, with lag of at most 744,000 links | `2ce2eaf` | [Met](#network) |
| 16 nodes are three times as fast as 4 | `Desk`: 16 held 4,200,000/s (p99 839 ms); 4 took 1,200,000 and 1,400,000 but with p99 4.3 and 15.2 s, perhaps still from their cold start. `office`: 4,500,000 against 1,500,000 | `ddaf7fe`; `e76ea17` | Met, with nothing to spare |
| 5 billion links on 64 machines, then 900,000/s for ten minutes through a cut and a loss | 5.3 billion links and 506 million entities; then 899,968/s, with p99 9.0 s | `e76ea17` | The rate is met; [freshness is **missed**](#sixty-four-machines) for 20 s at the loss |
| The first 100 neighbours or links in 100 ms, p99 2 s; a search in 200 ms; a path in 3 s | On `Desk` and `Sprawl`: medians of 25 to 41 ms, at worst 638; a search at worst 123 and **201** ms; a path at worst 2.3 s | `74d9137` | [Met](index.md), but for that search; from the page cache |
| The index costs 3 µs and 30 bytes a link on `Desk`, and a tenth of a burst's rate | **4.2 µs**, at most 24.4 bytes (about 11), and 3% of the highest rate | `74d9137` | CPU [**missed**](index.md): three replicas each sort and merge names |

## Rate and latency

![Latency against rate](../docs/images/latency-by-rate.svg)
![Rate against nodes](../docs/images/rate-by-nodes.svg)

`office` at `e76ea17`, after 60 million links and 30 s of warm-up. Times are in ms. CPU is summed over all nodes, so it
includes the three copies.

| Nodes | Offered | Seed | Links/s | Median | p99 | Longest | CPU, ns a link |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 4 | 1,300,000 | 18685 | 1,299,672 | 171 | 645 | 1,582 | 2,298 |
| 4 | 1,500,000 | 18829 | 1,505,257 | 193 | 1,137 | 1,595 | 2,147 |
| 4 | 1,600,000 | 4953 | 1,601,444 | 233 | **2,554** | 3,173 | 2,144 |
| 4 | 1,700,000 | 21981 | 1,805,255 | 3,010 | **7,843** | 9,546 | 2,100 |
| 4 | 1,900,000 | 10791 | 1,921,956 | 8,298 | **19,503** | 23,190 | 2,014 |
| 16 | 4,500,000 | 778 | 4,500,263 | 216 | 830 | 2,377 | 2,554 |
| 16 | 4,900,000 | 32336 | 5,091,544 | 1,120 | **16,143** | 20,529 | 2,652 |
| 16 | 5,400,000 | 20794 | 5,591,711 | 1,139 | **13,813** | 20,799 | 2,381 |

A run that took more than was offered was still catching up from its warm-up.

**A cold start** is slow, since each JVM [compiles](scans.md#the-compiler) on the core that also does the
work. Offered 900,000/s of `hot` at once, eight new nodes fell 12 and 13 s behind, and needed about a minute to catch up.

### Against the baseline

The first version that did the whole job, `8eeac64` (the *baseline*), took turns with `e6bec74` on eight nodes. Each
run had 45 s of warm-up from a cold start and 60 s measured, and passed its oracle. Each cell is the baseline's
figure, and then the new one's. `Scan` and `Desk` ran side by side. The other two ran up to three at a time beside the hour of faults,
so their figures are noisy, and the baseline, with less to spare, suffered more.

| Workload | Seed | Links/s | Median, ms | p99, ms | Longest, ms | CPU, ns a link |
|---|--:|--:|--:|--:|--:|--:|
| `Scan`, 900,000/s | 12473 | 755,304 → 899,242 | 21,071 → 171 | 53,223 → **2,825** | 73,876 → 3,159 | 7,782 → 5,846 |
| | 20861 | 719,903 → 899,608 | 26,278 → 123 | 56,211 → 1,618 | 79,807 → 1,928 | 8,068 → 5,380 |
| | 3907 | 713,421 → 899,033 | 26,331 → 348 | 59,004 → **5,594** | 73,893 → 6,294 | 8,032 → 5,972 |
| `Desk`, 1,600,000/s | 12473 | 1,598,507 → 1,598,771 | 2,151 → 112 | 11,791 → 266 | 32,075 → 358 | 4,169 → 3,330 |
| | 20861 | 1,585,440 → 1,598,697 | 7,302 → 103 | 34,963 → 233 | 38,580 → 363 | 4,054 → 3,071 |
| | 3907 | 1,596,412 → 1,598,854 | 1,764 → 138 | 13,114 → 1,057 | 32,455 → 1,378 | 4,129 → 3,462 |
| `WeeklyCut`, 900,000/s | 31207 | 899,398 → 899,322 | 182 → 104 | 917 → 265 | 1,217 → 406 | 9,421 → 6,156 |
| | 5519 | 899,528 → 899,292 | 376 → 149 | 11,207 → 857 | 28,141 → 1,305 | 8,689 → 6,657 |
| | 27743 | 899,235 → 899,250 | 4,405 → 117 | 15,910 → 1,228 | 36,570 → 1,591 | 8,565 → 6,415 |
| `NodeLoss`, 900,000/s | 31207 | 898,072 → 899,568 | 178 → 133 | 6,145 → 2,867 | 8,808 → 4,077 | 8,429 → 6,138 |
| | 5519 | 899,437 → 899,389 | 287 → 128 | 3,861 → 3,868 | 5,991 → 6,673 | 8,207 → 5,873 |
| | 27743 | 898,546 → 899,471 | 144 → 120 | 4,183 → 2,469 | 7,804 → 2,808 | 8,384 → 6,014 |

- **Better:** a link costs 16 to 35% less CPU. The weekly cut took 10 to 13 s, against 52 to 60.
- **`Scan` missed its 2 s twice.** The baseline also needed a fifth more CPU a link than on the day of `841e74b`, which points to a slower host. The measured time was shorter too.
  But `841e74b` did not take a turn, so a regression is not ruled out.
- **No better:** the p99 of `NodeLoss` in one run of three, and in two of three at `841e74b`.
- **Worse:** in `NodeLoss` the longest time without a fresh answer, the cold start included, was 3.6 to 10.4 s, against 1.7 to 3.8.
  In a scan a node's memory peaked at 1,540 MiB, against 1,264.
- **The baseline's waits on `Scan` and `Desk` are backlog,** much of it from its cold start, and neither version's ceiling was sought.

**The figures depend much on the host and the day,** so these rates leave little room. The p99 in ms, over 90 s:

| Commit | `Scan` | `Desk` | `WeeklyCut` | `NodeLoss` |
|---|---|---|---|---|
| Baseline, in turns with the next row | 91,823; 59,752; 52,562 | 53,069; 35,385; 46,066 | 693 | 2,449 |
| `ce3f8a9` | 809; 1,015; **3,014** | 295; 372; 1,173 | 215; 216; 238 | 2,665; 3,713; 2,619 |
| Baseline, in turns with the next row | 55,174; 49,644; 3,994 | 5,012; 5,173; 5,500 | 252; 413; 239 | 1,682; 1,782; 1,705 |
| `841e74b`, on the host of the first table | 1,246; 1,144; 989 | 480; 543; 213 | 205; 183; 184 | 2,921; 1,904; 1,675 |
| `1f6a777`, alone, on another day | **17,401** | **3,912** | 257 | 3,233 |

The last row looked like a regression, with 4 to 12% more CPU a link. So it and `841e74b` took a turn with that seed, 24958, on the host of the
first table. `Scan` had 935 ms and 5,252 ns a link at `1f6a777`, against 1,277 and 5,175; `Desk` had 613 and 2,901, against 447 and 2,929. That
points to the host, and suggests that cores a fifth slower do not keep a scan fresh.

Over 60 s, `f418c88` had a p99 of 942, 1,074 and **2,306** ms on `Scan`, the last on a contended host,
and 214 to 262 on `Desk`. At `2ce2eaf`, `Scan` had 924, 702 and 1,391.

## Cuts

Three cuts in turn on each history, on eight otherwise idle nodes (`e76ea17`). `weeks` has an entity for every 82 links,
where the desk expects one for 93. The predicate on names can skip nothing; its second cut drops nothing.

| Predicate | Stored links | Seconds | Links/s a node | Core-seconds | Entered, of stored | Entered, a tree link | Purge, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Names | 100 million | 6.0 | 2,095,573 | 29 | 1.3% | 1.24 | 14.0 |
| Names | 200 million | 7.8 | 3,208,015 | 42 | 1.3% | 1.22 | 21.7 |
| Names | 400 million | 14.0 | 3,582,175 | 72 | 1.2% | 1.14 | 49.4 |
| Names, again | 71 million | 3.3 | 2,657,157 | 14 | 2.0% | 1.32 | 2.6 |
| Names, again | 140 million | 5.1 | 3,464,654 | 22 | 1.9% | 1.25 | 3.3 |
| Names, again | 277 million | 10.4 | 3,349,235 | 49 | 1.8% | 1.14 | 8.1 |
| Weekly | 71 million | 4.0 | 2,228,755 | 17 | 1.7% | 1.27 | 6.0 |
| Weekly | 140 million | 4.6 | 3,784,859 | 21 | 1.6% | 1.20 | 6.1 |
| Weekly | 277 million | 8.9 | 3,903,354 | 44 | 1.5% | 1.13 | 13.0 |

Time grows a little more slowly than the links. **With more entities a cut misses the target.** `office` has one for
every 11 links, and its cuts of 42 to 400 million ran at 0.8 to 1.37 million links/s a node (`2ce2eaf`, on a contended
host, stopped before the oracle's verdict).

**Why it misses on 64.** Every tree link passes the head and each sealed stage, so the slowest of those sets the pace,
however many nodes read. In the run below that was the active controller, which also hosted a stage: it was 0 to 4% idle, and
a node without a stage 77%. Two designs were built and measured, [the sieve](sieve.md) and
[the atlas](atlas.md). They keep repeats out of the ring, and can do nothing for tree links.

## Failures

A node is killed in a scan on eight nodes, and stays away. [Standbys](standby.md) take over its stage. Times are
in ms from the kill on. A batch's wait runs from its first try to its acknowledgement. A producer's ends when a batch that it
first sent after the kill is acknowledged. The target is set at half the fresh rate.

At `ce3f8a9`, at 450,000/s and with 56.5 million blocks in the forest. These ran one at a time, on a slower Intel Xeon machine:

| Seed | Killed | Its blocks | Longest wait of a producer | Of a batch | Without a fresh answer | Longest send-to-answer |
|--:|---|--:|--:|--:|--:|--:|
| 3705 | Head | 20.6 million | 2,855 | 2,857 | 2,061 | 2,905 |
| 19785 | Head | 20.6 million | 2,835 | 3,313 | 2,115 | 3,834 |
| 15105 | Sealed stage | 20.6 million | 2,042 | 2,668 | 1,498 | 2,999 |
| 2495 | Builder | 15.2 million | 2,834 | 2,886 | 1,923 | 2,951 |
| 26314 | Builder | 15.2 million | 3,585 | 3,906 | 3,491 | 4,078 |
| 27545 | The active controller | | 2,442 | 2,612 | 1,111 | 3,094 |

At `f418c88`, at higher rates and with 56 to 62 million blocks. **A producer's wait is only a lower bound here,** since it then
ended with any acknowledgement, even of a batch that was already under way:

| Links/s | Killed | Its blocks | Host | Longest wait of a producer | Of a batch | Without a fresh answer | Longest send-to-answer |
|--:|---|--:|---|--:|--:|--:|--:|
| 550,000 | Head | 20.6 million | Contended | 2,839 | 3,841 | 1,811 | 5,043 |
| 550,000 | Sealed stage | 20.6 million | Contended | 4,408 | **11,264** | 2,292 | 11,037 |
| 550,000 | Builder | 17.9 million | Contended | 4,867 | **10,304** | 2,963 | 10,957 |
| 550,000 | The active controller | | Contended | 4,051 | 4,997 | 1,325 | 5,241 |
| 550,000 | Builder, at a seal | 800 | | 2,942 | 3,232 | 2,558 | 3,779 |
| 550,000 | Head, at a seal | 20.6 million | | 3,467 | 3,511 | 2,486 | 3,935 |
| 900,000 | Sealed stage | 20.6 million | Contended | **6,653** | **16,308** | 4,803 | 17,630 |
| 900,000 | Head | 20.6 million | Contended | **5,382** | **12,669** | 4,644 | 11,319 |
| 900,000 | The active controller | | | 1,853 | 2,073 | 1,702 | 2,243 |
| 900,000 | Builder | 17.1 million | | 2,050 | 2,480 | 2,015 | 2,856 |

In the contended runs the cores waited 133 to 249 s for their host, and in the others 31 to 35. The two contended
clusters at 900,000/s were behind before the kill. The slowest batches were refused again and again while the ring
caught up. [The journal](after-a-loss.md) has the earlier runs, one of which went 35 s without a fresh answer,
the three cures that were built, and what is left.

## Network

Bodies sent between nodes, with all copies (`2ce2eaf`). The busiest connection of the ring feeds the head or joins two stages.

| | Bytes a link | Busiest of the ring, MB/s | Busiest to a follower, MB/s |
|---|--:|--:|--:|
| `office`, 1,300,000/s, 4 nodes | 47 | 2.2 | 2.0 |
| `office`, 4,000,000/s, 16 nodes | 68 | 7.9 | 3.8 |
| `scan`, 900,000/s, 8 nodes | 143 to 162 | 15 to 23 | 10.4 |
| A weekly cut beside 900,000/s, by the stored link | 27 | 3.5 | 12.5 |
| Idle cuts of `office`, by the stored link | 14 to 31 | 3.8 to 9.3 | 10 to 31 |

At 450,000/s of `office`, the ring's busiest connection was slowed for 30 s from 367 to 110 kB/s. Ingest was throttled
to 304,776 links/s, the ring was never more than 743,424 links behind, and every link arrived. Senders waited up to 28 s.

## Sizing

- **Memory goes by entities.** An entity takes a block of 31 bytes, and later stages spend some blocks on groups from
  earlier ones. A 2 GB node's stage holds 20.6 million blocks, and N nodes have at most N − 1 stages, so allow 18
  million entities for each node after the first. Expect nodes to use their memory: the most seen was 1,876 MiB on
  8 nodes, and 1,929 on 64.
- **Disk goes by links.** Segments take three copies of 10 to 12 bytes for ordinary traffic, and up to 13 for tiny batches.
  A stage's journal adds about 450 MiB on each of three nodes. A purge needs room besides.
- **Cores go by the burst.** Allow a node for each 280,000 links/s of ordinary traffic, for each 110,000 of a scan
  or if a cut may run meanwhile, and for each 1,100 batches a second. More nodes do not take new entities faster.
- **A cut** takes about a second for each 3 million links on a node, or for each 600,000 entities on machines
  like those below, whichever is longer.

## Sixty-four machines

![64 machines through a cut and the loss of the head](../docs/images/cut-and-failure.svg)

Virtual machines of one core, with nodes capped at 2 GB and a client of eight cores. Network tunnels and their hosts
take about half of a busy core, and their processors differ twofold. Each run loaded a history of `office` and then offered
900,000/s with 60 analysts. During a weekly cut, the machine of the serving head, a full stage, was destroyed.

| | `03b01de`, patched | `08d9d49` | `2ce2eaf` | **`e76ea17`** |
|---|---|---|---|---|
| History, links and entities, millions | 5,500 and 523 | 1,000 and 110 | 250 and 28 | 5,300 and 506 |
| Loading it | 1,855 s | 428 s | 94 s | 1,465 s |
| Links/s, and for how long | 490,000, 600 s | 889,000, 600 s | 900,000, 150 s | 899,968, 600 s |
| Links given up as too late to send | 231 million | 6.8 million | None | None |
| Send-to-answer: median, p99, longest | 421, 627, 632 s | 0.48, 69, 103 s | 0.75, 11.2, 17.4 s | 0.50, **9.0, 17.0 s** |
| Longest without an acknowledgement | 17.7 s | 3.7 s | 2.9 s | 3.5 s |
| Without a fresh answer, after the loss | 358 s | 32 s | 8.1 s | **10.5 s** |
| The cut, millions of links | 5,827 in 1,101 s | 1,208 in 234 s | 346 in 83 s | 5,858 in 811 s |
| Answers checked, with no violation | 115,874 | 121,901 | 39,495 | 167,366 |
| Restart of all 63, with cold disk caches | 54 s | 34 s | Not run | 23 s |

In the last run, every send-to-answer time over 4 s fell in the 20 s after the loss, and one producer waited 16 s for an
acknowledgement. The new head's machine then had no idle time. The cut outlasted the ingest by 3.7 minutes, so its switch
was not under load. That commit lacks two of the [cures for a loss](after-a-loss.md), and was not run again.
The first run had a patch that was never committed, to keep the atlas in use.

Projections, not measurements:

- 93 billion links take about 51 GB on each of 64 nodes, at 11.3 bytes a link a copy and with the journals of a billion entities.
- A cut of them, with a billion entities, takes **about half an hour at best**: the 470 million tree links above took 811 s,
  and reading 1.5 billion links takes a node 7 minutes on the cores used for 8 nodes. That assumes that the atlas thins
  93 billion links as well as it did 400 million. With an entity for every 11 links they would not fit the ring.
- The ring fills near 1.18 billion entities: 474 million took 40% of its room.
- At 1,000 nodes the pace of new entities breaks first, as it does now. Next is the active controller, with 16,000 reports
  a second and a vector of 1,000 positions in each round.

## Forty thousand connections

Sixteen pinned nodes held 899,978 links/s in batches of 22, on 40,000 connections of which none was lost, with a median of
238 ms and p99 1,110 (`f418c88`). A request costs about 270 µs for everything. [The journal](swarm.md) compares three designs.

Sixteen of the machines above, whose processes get about 40% of a core, held 400,000/s. Offered 900,000 they took 694,000,
and **offered 600,000 they took only 471,000**, for a reason that was not found (`e76ea17`).

## How it was measured

Unless they were on separate machines, all ran on a 32-core AMD EPYC virtual machine. Each node had 2 GB and one pinned core, and
the load came from other cores, with 60 analysts. **Two clusters ran side by side** on their own cores, but with one
disk; 16 nodes ran alone. The host was shared, and the same work cost up to twice the CPU from one run to the next.
Before `5f5dc74`, the loads of two
`bin/bench` runs side by side [may have shared cores](measuring.md). Every run of these series is reported here or in the journal.

`Desk`, `Scan`, `WeeklyCut` and `NodeLoss` are workloads of an outside referee, which checks every answer against its
own union-find. The lower-case ones are those of `bin/bench`, which does the same. With `bin/bench` alone:

```sh
bench="bin/bench --nodes 8 --pin 0 --seed $RANDOM"
$bench --warm-up 45 --rate 1.6M                   # also 29k, and --workload hot at 900k
$bench --warm-up 60 --rate 900k --workload scan
$bench --warm-up 45 --rate 900k --cut weekly --cut-at 0.4 --kill head --kill-at 0.45 --timeline run.csv
$bench --workload scan --history 47M --rate 450k --warm-up 20 --duration 30 --kill-at 0.3 --kill head
$bench --workload weeks --history 400M --rate 0 --warm-up 0 --duration 0 --cut names,names,weekly
$bench --workload swarm --connections 18000 --insist --history 14M --rate 450k --warm-up 20 --duration 40
$bench --warm-up 35 --rate 450k --duration 30 --narrow 0.3
bin/bench --nodes 16 --pin 0 --history 60M --rate 4.5M
bin/bench --urls … --zstd --history 5300M --rate 900k --warm-up 20 --duration 600 --cut weekly --cut-at 0.02 --timeout 900
```
