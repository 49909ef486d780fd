# Starting warm

- **Decision:** The build runs a small cluster under made-up load, and keeps the JVM's cache of its classes and method profiles beside the jars. Nodes start from that cache, with their heap in huge pages.
- **Stands:** yes. It does not by itself let a cold cluster take 900,000 links a second with a p99 of 2 s.
- **Evidence:** Measured on a quiet machine.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --rate 900k`, with and without `RINGSTREAM_JAVA_OPTS=-XX:AOTMode=off`.

## The problem

Eight cold nodes of one core were given 27 million links of desk traffic at 900,000 a second. They fell 14 to 22 s behind. The two compilers took a third of all CPU,
and everything else ran in the interpreter or in code that counts its branches. JDK 25 can store linked classes and the profiles of a training run, but not compiled code.

## What was tried

Three variants ran side by side on a quiet 32-core machine, three times each, with every answer checked. CPU is summed over the nodes.

The first round, at `c25ee138`, trained on the same kind of traffic that it then measured, so it flatters the cache.

| | p99, s | CPU, µs a link | Compilers, s |
|---|---|---|---|
| No cache | 22.1, 15.5, 14.2 | 12.4, 11.0, 10.6 | 131, 110, 108 |
| Classes only | 16.0, 16.6, 13.3 | 11.7, 11.2, 10.5 | 109, 105, 97 |
| **Classes and profiles** | 15.6, 10.3, 11.9 | 11.0, 9.6, 9.7 | 125, 116, 113 |
| Those, with less inlining, fewer loop passes and huge pages | 14.4, 8.2, 6.5 | 9.1, 8.4, 8.4 | 85, 80, 81 |
| No cache, and only the quick compiler | 19.1, 13.2, 11.7 | 10.3, 9.3, 8.9 | 27, 24, 23 |
| The cache, and only the quick compiler | 8.8, 6.9, 4.5 | 8.7, 8.2, 8.3 | 23, 21, 22 |

The second round used the product's own training run, whose traffic is unrelated to the measured one.

| | p99, s | CPU, µs a link | Compilers, s |
|---|---|---|---|
| The cache | 7.3, 9.7, 8.9 | 9.2, 9.7, 9.0 | 99, 104, 97 |
| **With huge pages** | 7.6, 8.1, 9.4 | 8.9, 9.0, 8.8 | 99, 103, 98 |
| With those, less inlining, and thresholds ten times higher | 11.6, 9.4, 8.6 | 9.0, 8.5, 8.5 | 70, 70, 69 |

So the profiles save about 12% of a cold run's CPU, and huge pages 3 to 7%. Classes alone shorten only the start.

**Wrong guess:** that profiles would spare the optimising compiler work. It has as much as before, and only begins sooner. What they spare is the code that counts.

**The quick compiler alone** wins the first half minute, and then costs a quarter more for good. It was not kept.

A third round, with the cache and huge pages, gave four nodes 22 million links at 400,000 a second. A bug had those pinned nodes start threads for several cores, so nothing was changed on its evidence.

| | p99, s | Compilers, s | Other CPU near the end |
|---|---|---|---|
| As it is | 9.7, 5.6, 4.2 | 67, 64, 64 | |
| Less inlining | 11.5, 6.5, 4.6 | 50, 48, 47 | About 8% more |
| The optimising compiler at a low priority | 7.5, 4.7, 4.2 | 63, 65, 62 | About 5% more |
| Both, with fewer loop passes | 4.2, 4.0, 3.5 | 45, 44, 43 | About 10% more |
| Optimise only the packages that touch each link | 12.5, 4.5, 7.2 | 41, 39, 39 | About 15% more |
| Never optimise Ratis, streams, futures or the controller | 6.2, 4.6, 5.6 | 64, 62, 62 | The same |
| Compile untaken branches too (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 4.0, 4.2, 2.5 | 72, 70, 68 | The same |

A node's optimising compiler made 2,550 compilations of 2,300 methods, so few are repeats. Their bytecode is spread thin: the forest has 15%, Netty 13%, Jackson 8%, and the JDK's making of method handles 7%.

## Where the cache is made

- **At a node's first start** it would delay every upgrade, or use memory outside the node's budget. So the build makes it, in about 25 s, and the archive has it.
- **One JVM runs all three training nodes.** A cache comes from one process, and no single node is controller, head and builder at once.
- **Its name has a checksum of the JVM's version and of all jars.** The JVM's own check goes by sizes and times at best, and a stale cache would run old code. With another Java a node starts cold,
  and `ringstream train` makes a new cache.
- **A failed training fails no build,** since a build may have no loopback or little memory. `ArchiveIT` shows that the cache is made and used.

## Next

The last row [gained nothing](cost-of-a-busy-core.md) on a sound commit.

The compilers take 12 s of each node's core in its first half minute, and 20 to 27 s in two minutes with a cut. Less code on the hot paths is the only way to less of that, until a JDK stores compiled code too.
