# The measurements of version 0.2

- **Decision:** version 0.2 keeps its design although it is slower than 0.1 on eight nodes, because memory no longer limits its entities.
- **Stands:** yes.
- **Evidence:** before and after, against 0.1 (`2b18123`) and the baseline (`8eeac64`). The release is `325cbe8`, and the later sections measured `7c37dcc`.
- **Repeat it:** [the commands](../docs/performance.md#repeating-it) are on the performance page.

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
