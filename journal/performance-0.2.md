# The measurements of version 0.2

- **Decision:** version 0.2 keeps its design although it is slower than 0.1 on eight nodes, because memory no longer limits its entities.
- **Stands:** yes.
- **Evidence:** before and after, against 0.1 (`2b18123`) and the baseline (`8eeac64`). The release is `325cbe8`, and the later sections measured `7c37dcc`.
- **Repeat it:** [the commands](#repeating-it) are at the end.

Every cluster had eight nodes of 2 GB, each pinned to one core. The workloads belong to an outside referee, which replays the links and checks every answer.
It found no violation in any run. Waits are from send to answer, and a rate is held if their p99 is within 2 s after warm-up. The gap is the longest time without
a fresh answer, and includes the cold start. CPU and disk are summed over all nodes.

## The release, in turns with the older versions

The set-up is that of the next section, but with two clusters side by side throughout. The machine was a different one, and its host was busy:
in the first, second and third runs of the release on `Scan` and `Desk`, its cores waited 466, 52 and 4 s for the host's. In those of the older versions they waited 61 to 141 s.

| Workload | Version | Thousand links/s | Median, s | p99, s | CPU, µs a link | Longest gap, s | Refused | Cut, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `Scan`, 900,000/s | Baseline | 644; 788; 803 | 45.7; 18.8; 18.4 | 73.7; 46.1; 40.5 | 9.6; 8.2; 8.0 | 32.3; 3.6; 3.2 | 420; 28; 3 |  |
|  | 0.1 | 899; 899; 899 | 3.0; 0.16; 0.24 | 11.8; 9.8; 6.3 | 6.1; 6.1; 6.3 | 3.2; 2.2; 3.7 | 49; 7; 51 |  |
|  | **0.2** | 593; 669; 760 | 56.1; 40.6; 24.7 | 60.2; 45.7; 27.6 | 11.7; 10.2; 9.2 | 2.5; 2.7; 1.9 | 0; 0; 0 |  |
| `Desk`, 1,600,000/s | Baseline | 1,393; 1,552; 1,529 | 20.6; 8.3; 9.6 | 48.8; 34.8; 25.1 | 5.0; 4.4; 4.5 | 25.3; 1.9; 2.3 | 329; 8; 7 |  |
|  | 0.1 | 1,599; 1,599; 1,598 | 0.15; 0.12; 0.13 | 2.1; 0.30; 0.41 | 3.6; 3.7; 3.7 | 3.7; 3.9; 5.6 | 58; 30; 60 |  |
|  | **0.2** | 1,264; 1,529; 1,593 | 34.2; 13.4; 1.2 | 52.7; 21.7; 10.0 | 5.9; 4.8; 4.7 | 1.2; 1.8; 0.86 | 0; 0; 0 |  |
| `WeeklyCut`, 900,000/s | Baseline | 898; 900; 899 | 0.39; 0.15; 0.26 | 9.7; 0.41; 0.84 | 9.5; 9.5; 10.0 | 3.3; 2.8; 1.1 | 41; 3; 0 | 47; 47; 49 |
|  | 0.1 | 899; 899; 899 | 0.10; 0.10; 0.12 | 0.30; 0.36; 0.38 | 6.4; 6.3; 7.1 | 2.3; 1.8; 1.7 | 0; 0; 28 | 11; 10; 11 |
|  | **0.2** | 895; 898; 899 | 0.48; 2.7; 0.27 | 3.6; 18.5; 6.8 | 10.5; 10.5; 10.2 | 2.4; 1.1; 1.2 | 0; 0; 0 | 53; 46; 48 |
| `NodeLoss`, 900,000/s | Baseline | 896; 899; 869 | 1.3; 0.20; 28.5 | 19.4; 4.9; 50.6 | 8.6; 8.7; 8.8 | 3.9; 1.9; 48.5 | 68; 5; 739 | 48; 49; 51 |
|  | 0.1 | 899; 899; 899 | 0.12; 0.13; 0.15 | 2.9; 2.3; 4.5 | 6.2; 6.0; 6.8 | 2.0; 3.4; 4.6 | 10; 15; 113 | 14; 13; 17 |
|  | **0.2** | 838; 858; 881 | 2.7; 6.3; 0.76 | 14.8; 16.2; 4.5 | 10.1; 9.9; 9.2 | 1.5; 1.6; 1.3 | 11; 10; 15 | 62; 55; 56 |

**The release is still slower than 0.1 in every row, and no faster than the baseline in most.** [The last work on speed](busiest-node.md) does not show in these rates, which vary more than it gained.
In most runs it refused fewer questions than the older versions, and had shorter gaps.

Neo4j ran beside the last two workloads, on eight other cores. It took 327,000, 232,000 and 267,000 links a second of `Desk`, worked the groups out in 1.6 to 2.0 s, and cut 7 of 37 days in 56 to 60 s.

We also tried 170 million links of `Scan` with eight nodes on four machines. Their hosts withheld a third of the CPU, the first run did not end in the 390 s that we had allowed, and we gave the series up.

## Three versions in turns, at `7c37dcc`

These ran on a machine of 32 virtual AMD EPYC cores, with two clusters side by side for `Scan` and `Desk`, and three for the others. They shared its disk and probably
its physical cores, and the page cache was not limited. Streams lasted 105 or 90 s, of which the first 45 are left out. Each cell has three seeds, except the last two columns, which have the highest.

| Workload | Version | Thousand links/s | Median, s | p99, s | CPU, µs a link | Longest gap, s | Cut, s | Peak MiB | Disk, bytes a link |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `Scan`, 900,000/s | Baseline | 678; 790; 806 | 40.5; 19.6; 18.1 | 67.9; 43.8; 46.4 | 9.1; 8.2; 7.9 | 35.4; 2.8; 2.1 |  | 1,267 | 187 |
|  | 0.1 | 899; 899; 899 | 0.12; 0.13; 0.13 | 3.4; 3.9; 1.1 | 5.8; 5.9; 5.9 | 9.7; 2.5; 4.0 |  | 1,534 | 120 |
|  | **0.2** | 647; 639; 651 | 42.3; 39.3; 42.7 | 48.5; 45.5; 45.5 | 9.6; 9.6; 9.4 | 2.5; 2.7; 2.8 |  | 836 | 290 |
| `Desk`, 1,600,000/s | Baseline | 1,484; 1,539; 1,590 | 15.2; 9.6; 5.1 | 37.5; 41.0; 22.2 | 4.6; 4.7; 4.4 | 9.3; 1.3; 1.9 |  | 1,166 | 47 |
|  | 0.1 | 1,599; 1,599; 1,599 | 0.11; 0.11; 0.11 | 0.23; 0.27; 0.22 | 3.5; 3.6; 3.4 | 5.8; 2.0; 2.2 |  | 1,225 | 40 |
|  | **0.2** | 1,597; 1,599; 1,598 | 3.9; 2.2; 5.9 | 13.9; 11.4; 11.8 | 4.3; 4.4; 4.2 | 2.4; 2.7; 1.5 |  | 813 | 57 |
| `WeeklyCut`, 900,000/s | Baseline | 858; 899; 896 | 11.6; 1.9; 0.28 | 25.0; 23.0; 1.3 | 9.4; 9.3; 9.6 | 2.5; 2.5; 3.5 | 45; 44; 43 | 954 | 32 |
|  | 0.1 | 899; 899; 898 | 5.0; 0.14; 0.12 | 10.9; 0.68; 0.59 | 7.1; 7.6; 7.1 | 4.3; 2.0; 1.4 | 22; 14; 11 | 1,036 | 27 |
|  | **0.2** | 778; 892; 899 | 25.3; 3.4; 1.00 | 34.9; 9.4; 8.0 | 10.2; 9.7; 9.4 | 2.3; 2.5; 2.6 | 49; 47; 49 | 893 | 47 |
| `NodeLoss`, 900,000/s | Baseline | 899; 899; 883 | 0.51; 0.41; 1.4 | 14.3; 3.5; 24.9 | 8.4; 8.6; 8.7 | 2.7; 1.8; 12.1 | 43; 36; 44 | 946 | 38 |
|  | 0.1 | 899; 899; 895 | 0.15; 0.13; 0.19 | 2.1; 1.7; 2.7 | 6.7; 6.6; 7.3 | 1.5; 2.0; 1.6 | 15; 13; 18 | 984 | 36 |
|  | **0.2** | 898; 885; 859 | 2.4; 4.2; 6.4 | 9.2; 10.6; 15.9 | 8.3; 8.4; 8.9 | 1.8; 2.6; 3.1 | 53; 53; 56 | 898 | 45 |

**Version 0.2 is slower than 0.1 in every row. It is also slower than the baseline on `Scan`, and in a cut.** It needs less memory than either.

- **A link costs 23 to 63% more CPU than in 0.1.** Shards look every name up, new entities are written to three disks and merged, and every link is indexed three times. [The profile](directory-speed.md#the-profile) has the shares.
- **That leaves little spare CPU to drain the backlog of a cold start,** during which the JIT compiler takes a third of each core. This is most of the p99 on `Desk`.
- **A cut takes two to four times as long.** Its second forest needs the same lookups, and competes with ingest for them.
- **The work on speed did not raise the rate on `Scan`.** [The first measurements](directory.md#scan-and-desk) had 641,000 and 656,000 links a second, with 7% more CPU.

Neo4j, embedded on eight cores with one copy, took 347,000, 343,000 and 340,000 links a second of `Desk`, for 20 million links. It then needed 1.7 to 1.8 s to work the groups out,
and 66 to 69 s to cut 7 of 37 days. Its three runs shared that machine at the same time.

## One cluster alone

This machine had 32 virtual Intel Xeon cores. The cluster's memory was limited to 16 GB, page cache included, and the warm-up was 60 s. Version 0.1 was not run here at these lengths.

| Workload | Forest memory | Links/s | Median, ms | p99, ms | CPU, µs a link | Peak MiB |
|---|---|--:|--:|--:|--:|--:|
| `Desk`, 1,600,000/s, 240 million links | All | 1,599,000 in each of three runs | 98; 93; 97 | 537; 543; 755 | 3.6 | 824 |
| `Scan`, 900,000/s, 170 million links | All | **742,000** | 24,060 | **43,049** | 7.5 | 846 |
| The same | 256m, which is 13.5 bytes for each of its 159 million entities | **690,000** | 32,265 | **58,858** | 8.4 | 767 |

So `Desk` is held once the backlog of the cold start has drained, which took about 45 s. `Scan` reached about 900,000 links a second once it was warm, and fell to about 750,000 after 100 s.
With 13.5 bytes of forest memory an entity it was 7% slower, in one run each. The target names 12 bytes.

## Sprawl, on separate machines

Each node had a two-core machine, and its 2 GB included the page cache. Two sets of machines ran the versions in opposite order. Each run sent 200 million links, which name 24.6 million entities,
at 300,000 a second, with a cut after 160 million. The warm-up was 60 s.

| Version | Forest memory | Median, ms | p99, ms | Gap, s | Refused | Cut, s | CPU, µs a link | Peak MiB | Disk, bytes a link |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.1 | All | 117; 121; 113 | 338; 303; 267 | 4.2; 4.1; 3.4 | 60; 52; 26 | 62; 80; 51 | 11 | 1,401 | 71 |
| **0.2** | 32m | 341; 604; 304 | **16,233; 8,256; 12,381** | 3.5; 3.6; 3.9 | 101; 91; 146 | 327; 331; 354 | 31 | 711 | 121 |

Version 0.2 took the rate in every run. In the two whose progress we read, it kept up until the cut, then took 160,000 to 265,000 links a second for 20 to 40 s, and caught up while the cut went on.
We take that dip for the p99. The last three minutes of each cut ran without ingest. Its CPU and memory are from the first two runs.

## Questions about a group of ten million

`bin/bench investigate --nodes 8 --pin 0 --forest-memory 32m` ran once, on a machine that had other work. It made 175 stages, and does not check answers. Times are the median and the worst of seven, in ms.

| Question | Time |
|---|--:|
| First 1,000 members | 444, 660 |
| First 10,000 members | 1,331, **2,235** |
| First 1,000 of the tree | 507, 634 |
| A whole path in the group | 1,687, 1,717 |
| First 100 or 1,000 links of a chain of two million | 1,606 to 1,633, and 1,749 at worst |
| Histogram | 20, 36 |
| 100 largest groups | **2,850, 2,886,** six of them truncated |

Paths meet the target of 2 s because the search for a shorter one now gives up after 1.6 s, not 2.2. Some paths that it would have proved shortest are now only marked as possibly longer.
The listing is slow here because its last places go to pairs, and proving that no group of three exists means visiting every stage.

## The summary that was published with 0.2.1

**Sixty-four machines kept a scan of 900,000 links a second fresh for most of half an hour,** through the loss of a machine. Version 0.1 would have run out
of memory after 22 minutes. **On eight nodes, version 0.2 is slower than 0.1,** and misses its targets for scans and for a cut with little memory. No run lost a link or gave a wrong answer.

*Send-to-answer* is the time from when a batch was due to a fresh answer about one of its links, and p99 is its slowest 1%. A rate is *held* if
p99 is within 2 s after warm-up. Each node had 2 GB and one pinned core. The machines were shared, and their speeds differ up to twofold.
Version 0.1 is `2b18123`. Misses are in bold.

### Sixty-four machines

This was one run of `bin/bench flood` at `b3dcbaf`, with 60 analysts and with the page cache counted in each node's 2 GB.

| Target | Result |
|---|---|
| 30 minutes of a scan at 900,000/s, with p99 within 2 s | It took all 1.62 billion links, about 1.5 billion entities. The median was 0.2 to 0.4 s. The p99 was within 2 s in 25 of the 30 minutes, and within 1 s in 22. It was **2.4 s** in the second minute, **6.3 s** at the loss, and **10 s** in three later ones. |
| Fresh answers within 10 s of losing the builder's machine | 6.2 s |
| Then, at 29,000/s, a question's p99 under 100 ms | **115 to 127 ms,** with a median of about 50. During the cut, up to 274 ms. |
| A cut of half rebuilds 2 million entities a second | **1.6 million:** 756 million in 466 s. Fresh answers never paused for over 0.33 s. |

All 936,227 answers were right. The waits of 10 s began with the loss, and match the load generator's timeout: it tried the destroyed machine again every 30 s.

A second, short run had slower machines and no warm-up. **It took about 750,000 links a second, and stayed up to a minute behind,** because retiring stalled on busy hosts.
After [two changes to scheduling](directory-speed.md#sixty-four-machines), it took over a million once it was warm. With 100 million entities, a question's p99 at 29,000/s was 39 to 71 ms, and
cuts rebuilt **1.0 to 1.6 million** entities a second. The half hour has not been repeated since.

### Eight nodes, against version 0.1

`Scan` brings a new name in nine links of ten. `Desk` is ordinary traffic. `Sprawl` returns to random old names. The versions took turns, three times each.
Except for `Sprawl`, two clusters shared one noisy machine, and the warm-up was 45 s.

| Workload and target | Version 0.1 | Version 0.2 |
|---|---|---|
| `Scan` at 900,000/s | It takes the rate, with **p99 of 6 to 12 s.** It is full at 140 million links. | **593,000 to 760,000/s, with p99 of 28 to 60 s** |
| `Desk` at 1,600,000/s | p99 of 0.3 to **2.1 s** | **1,264,000 to 1,593,000/s, with p99 of 10 to 53 s** from its cold start |
| `Desk` at 900,000/s, with a cut | p99 of 0.3 to 0.4 s, and a cut of 10 to 11 s | **p99 of 4 to 18 s,** and a cut of 46 to 53 s |
| The same, with the loss of a node | **p99 of 2.3 to 4.5 s** | **p99 of 4 to 16 s** |
| `Sprawl` at 300,000/s through a cut, for 200 million links, on separate machines | With all its memory, p99 of 0.3 s, and a cut of 51 to 80 s | With 32 MiB for the forest, it takes the rate, with **p99 of 8 to 16 s,** and a cut of 327 to 354 s |
| CPU a link, on `Scan` and `Desk` | 6.1 and 3.7 µs | 10.2 and 4.8 µs |
| Peak memory of a node, on `Scan` | 1,527 MiB | 867 MiB |
| Disk a link, on `Scan` and `Desk`, for all replicas | 120 and 40 bytes | 283 and 56 bytes |

With a machine to itself and a warm-up of 60 s, version 0.2 held `Desk` with a p99 of 0.5 to 0.8 s in three runs. It took 170 million links of `Scan` at **742,000/s,** and at
690,000/s with 13.5 bytes of forest memory an entity.

Shards now look every name up in the directory, new entities are written to three disks, and every link is indexed. A node that has just started also compiles its code on its one core, and the backlog
from that time drains slowly. The journal has every run above, the baseline's too, [the profile](directory-speed.md), and [the distance to the hardware's limits](busiest-node.md).

Neo4j, embedded on eight cores with one copy, took 232,000 to 347,000 links a second of `Desk`.

### Questions

| Question | Target | Result |
|---|---|---|
| The first 100 links or neighbours, of 300 million | A median of 100 ms, p99 of 2 s | 25 to 41 ms, and at worst 638 ms |
| A search | p99 of 200 ms | At worst 123 ms on `Desk`, and **201 ms** on `Sprawl` |
| A shortest path | 3 s | At worst 2.3 s, when the search still had 2.2 s. It now has 1.6. |
| The first 1,000 members of a group of ten million, in 175 stages | 2 s | 0.4 s, and at worst 0.7 s. A page of 10,000 took up to **2.2 s.** |
| A path in that group | 2 s | 1.6 to 1.7 s, when the search for a shorter one gives up |
| The 100 largest groups beside it | None | 2.9 s, and truncated |
| An alert, with 100,000 watched names at 900,000 links/s | 2 s, for under 5% of the rate | p99 of 1.5 s for 2% more CPU on ordinary traffic. **26 s on a scan,** where senders waited 24 s without watches too; the watch cost 2% of the rate there (one run). |

The [index of links](index.md) costs **4.2 µs** of CPU a link, against a target of 3. One analyst who never pauses raises the p99 of `connected` from 14 to 33 ms.
These questions read from the page cache.

### Failures and overload

| Fault | Target | Result |
|---|---|---|
| A node is killed at 900,000/s, on eight machines | Fresh answers in 3 s | 1.5 s for the head, 1.3 s for the active controller, and **5.8 s** for the builder |
| A cold start at 900,000/s | No gap of 3 s | At most 1.7 s |
| Power fails on eight slow machines under load | 15 s | **16 to 17 s** |
| The same, and one machine stays off | 30 s, with no operator | 19, 24, 28, **32, 40 and 51 s** |
| Power fails on five machines under load, at the release | 15 s, and 30 s if one stays off | 10, 14, **19 and 19 s;** 19 to 26 s if one stays off |
| One node has a slow network, disk or CPU | Within 30 s, twice the healthy median and p99 of 2 s | A median of 100 to 121 ms, against 92 to 154 when healthy and 2,534 in 0.1. At worst 504 ms. |
| Three to five times the load that a cluster can take | 90% of its best rate | **88%** with large batches (68% in 0.1), and **86%** with tiny ones (107% in 0.1). One run had **803 replies over 5 s.** |

The journal explains these under [failure detection](failure-detection.md), [recovery epochs](shard-epochs.md),
[slow nodes](slow-nodes.md) and [overload](overload.md).

### What the fixes of 0.2.1 cost

Each link takes 4 to 13% more CPU than in 0.2.0, and the slowest answers to ordinary traffic come later. The two versions took turns, three times each, on one machine
with eight nodes of one core. The cells list the three runs in order. The machine was slower in the first pair, in which both versions fell behind.

| At 900,000 links a second | Version 0.2.0 | With the fixes |
|---|---|---|
| Ordinary traffic: CPU a link | 5.5, 6.6 and 6.6 µs | 5.7, 7.4 and 7.1 µs |
| Ordinary traffic: p99 from sending to a fresh answer | 14, 0.4 and 0.3 s | **18, 1.6 and 1.7 s** |
| A scan: CPU a link | 10.1, 7.1 and 6.5 µs | 10.6, 8.0 and 7.0 µs |
| A scan: links a second, with a backlog from the start | 702,000, 1,035,000 and 1,107,000 | 682,000, 904,000 and 1,027,000 |

Each run was `bin/bench --nodes 8 --pin 0 --warm-up 30 --duration 40 --rate 900k`, and then the same with `--workload scan`. None had a wrong answer.

That was before the last fixes. The same runs were repeated at `454e3d3c`, on another day, and only these figures were kept. The machine was slower in the first run of 0.2.0.

| At 900,000 links a second | Version 0.2.0 | With the fixes |
|---|---|---|
| Ordinary traffic: did it keep up? | No, yes and yes | Yes, yes and yes |
| A scan: links a second, with a backlog from the start | 808,000, 1,120,000 and 1,093,000 | 1,035,000, 1,120,000 and 1,047,000 |
| CPU for both workloads, with the load generator | 1,717, 1,501 and 1,502 s | 1,608, 1,524 and 1,615 s |

The median CPU is 7% higher, which is within the spread of the runs. The cause of the later answers in the first table has not been found.

### Not measured again

The figures for 64 machines, for `Sprawl`, for a cluster with a machine to itself, for questions, for the index, for overload and for eight machines under faults date from before the last changes to version 0.2.
The runs with 40,000 connections and the scaling from 4 to 16 nodes are [those of version 0.1](performance-0.1.md).
[The operations guide](../docs/operations.md#sizing) says how to size a cluster.

### Repeating it

The generator of `Scan`, `Desk` and `Sprawl` is not part of this repository. `bin/bench` has workloads like them, and also checks every answer.

```sh
bin/bench --nodes 8 --pin 0 --warm-up 60 --rate 1.6M
bin/bench --nodes 8 --pin 0 --warm-up 60 --rate 900k --workload scan
bin/bench investigate --nodes 8 --pin 16 --forest-memory 32m
# On each of four load machines, with its own number. Only the first orders the cut.
bin/bench flood --urls … --token … --generator 0 --rate 225000 --duration 1800 --analysts 15 --log sent --workload history
bin/bench flood --urls … --token … --generator 0 --rate 225000 --duration 600 --analysts 15 --log sent --cut 1
```
