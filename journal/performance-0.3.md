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

Not yet measured: 24 and 64 nodes, warm and fresh rates, recovery times, nodes of eight cores, and Neo4j.
