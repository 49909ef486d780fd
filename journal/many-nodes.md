# Messages at 16, 64 and 256 nodes

- **Decision:** none yet. At 256 nodes, messages alone would fill the controller's core, and a save waits 2.5 to 3.5 times as long as at 64. **So 256 nodes of one core should be expected to answer more slowly than 64.**
- **Stands:** for its version. [Gatherers](gatherers.md) have since relieved the controller, and there is [a newer count](how-far-it-scales.md).
- **Evidence:** counted in the simulation, in one run of each size. CPU figures are projections.
- **Repeat it:** run `bin/simulate 1 1` to build, and then the command below. With 256 nodes it takes six minutes and 14 GB.

```sh
source bin/jdk.sh
"$JAVA_HOME/bin/java" -Xmx11g -XX:+UseSerialGC -Xmn600m \
  -cp "server/target/test-classes:server/target/classes:$(<server/target/classpath)" \
  io.ringstream.simulation.ManyNodes 256 4
```

## Method

The question was whether anything grows with the square of the nodes so fast that 256 are slower than 64.

Each cluster idles for 5 s. Then each node gets 14 batches a second: for 5 s of 32 links (ordinary load), and for 4 s of 1,024 links (the scan). Every link reaches a new host, in one of 24 uneven networks.
Clients ask 20 fresh `connected` questions a second. At the end, with no load, a cut drops a seventh of the links.

**Every answer was right, and no request was refused.** The summary and up to 50 groups' sizes were also checked before and after the cut. At 256 nodes it split 24 groups into 28,594.

A request counts at both of its nodes, and its bytes include the reply. The projections charge each end 0.45 ms a request and 5 ns a byte, which is what [virtual machines](homes-tuning.md) paid.

The counts are a lower bound. They leave out Raft, HTTP, and the envelopes and keep-alives of TCP. Work takes no simulated time, so waits show only the cluster's own pacing.
Stages have the size of a 2 GB node, but caches have 1 MB. The scan is too short to end an era, so retiring is not counted. Its batches do not mix networks, which would send far more through the head.

## Idle and under load

The busiest node was always the controller. Links are those of the whole cluster.

| | 16 nodes | 64 nodes | 256 nodes |
|---|--:|--:|--:|
| **Idle**, busiest: requests/s; KB/s | 90; 96 | 325; 419 | 1,284; 2,085 |
| Median node | 16; 7 | 12; 7 | 11; 8 |
| Projected cores, busiest; median | 0.04; 0.01 | 0.15; 0.01 | **0.59**; 0.01 |
| **Ordinary load**, links/s | 7,168 | 28,672 | 114,688 |
| Busiest: requests/s; KB/s | 655; 381 | 883; 708 | 2,050; 2,490 |
| Median node | 409; 229 | 421; 335 | 355; 346 |
| Projected cores, busiest; median | 0.30; 0.19 | 0.40; 0.19 | **0.94**; 0.16 |
| A save's wait in ms, median; slowest | 51; 149 | 246; 413 | **611; 901** |
| **Scan**, links/s | 229,376 | 917,504 | 3,670,016 |
| Busiest: requests/s; KB/s | 685; 2,265 | 901; 1,528 | 2,129; 3,640 |
| Median node | 415; 2,028 | 417; 2,488 | 383; 2,853 |
| Busiest: requests a million links; bytes a link | 3,003; 9.9 | 1,038; 1.8 | 650; 1.1 |
| Median node | 1,821; 8.9 | 480; 2.9 | 117; 0.9 |
| Projected cores, busiest; median | 0.32; 0.20 | 0.41; 0.20 | **0.98**; 0.19 |
| A save's wait in ms, median; slowest | 52; 123 | 255; 633 | **902; 1,998** |
| A fresh answer's wait in ms, median; slowest | 2; 28 | 2; 30 | 2; 173 |

Rates include the wait for the last save, which lowers those of 256 nodes by up to a seventh.

| Requests a second in the scan | 16 nodes | 64 nodes | 256 nodes |
|---|--:|--:|--:|
| Controller: `Heartbeat` | 60 | 249 | 1,024 |
| `ReportShardProgress` | 165 | 399 | 663 |
| `PullHistory` | 15 | 60 | 284 |
| `PollWatermark` | 37 | 25 | 23 |
| Median node: `RelayLetters` and `DeliverLetters` | 331 | 359 | 333 |
| `Save` | 24 | 23 | 21 |
| `FeedWindow` | 18 | 11 | 6 |

## The cut

| For the whole cut | 16 nodes | 64 nodes | 256 nodes |
|---|--:|--:|--:|
| Links, millions | 0.95 | 3.8 | 15.3 |
| `RunTask` requests to the median node | 7 | 7 | 17 |
| Busiest: requests; MB | 618; 39 | 2,342; 180 | 24,761; 290 |
| Median node | 367; 12 | 1,102; 14 | 14,001; 23 |
| Its `ReadBlocks` requests | 302 | 1,027 | 13,897 |
| The controller's `RunTask`, MB | 0.25 | 3.3 | 170 |
| The controller's `Heartbeat`, MB | 0.66 | 5.8 | 81 |
| Projected seconds of CPU, busiest; median | 0.5; 0.2 | 2.0; 0.6 | 12.6; 6.4 |

At 256 nodes the links no longer fitted one task, so the build took ten steps instead of five, and the controller was busiest. In the smaller clusters the busiest node was another, which moved 41 and 47 bytes a link, nearly all in `ReadBlocks`.

## What grows with the square

- **A build's `ReadBlocks`,** over the whole cluster, since each task reads from each task of an earlier step. At 256 nodes a request moved only 1 KB.
- **The bytes of `RunTask`,** on the controller alone, since each request lists all of its task's sources.
- **The bytes of `Heartbeat` when the metadata changes,** also on the controller alone. Every node gets the update, which grows with the nodes. An idle heartbeat grows only from 1.6 to 2.0 KB.

These add seconds to a cut. A small cut is therefore slower at 256 nodes than at 64. A weekly cut takes [12 minutes of a full node's core](full-size.md), so it should still gain from four times the nodes.

**The scan has no such term in its requests.** With the grid, a round costs a node requests in proportion to the square root of the nodes, and rounds come further apart. The median node stays at a fifth of a core.

**What hurts first is linear, and falls on the controller.** Each node sends it five requests a second when idle. Shards' reports are held down by spacing watermarks 2.5 ms apart for each report, up to 400 ms,
and that is why saves wait longer. Every save and fresh answer needs the controller, which at 256 nodes would have no time left for Raft or its own shard.
Whether the greatest rate of links would fall too cannot be seen here.

## What to change, in this order

1. **Relieve the controller.** Say in a heartbeat's reply whether there is history to pull, which saves 0.12 of a core at 256 nodes. Then gather heartbeats and shards' reports by rows of the grid, so that it hears 16 nodes instead of 256.
   That would remove most of another 0.77, and let watermarks come every 40 ms. Rarer heartbeats would be simpler, but homes leave a node after 1.2 s of silence.
   Until then, give the nodes that can be controller a second core.
2. **Start each node's pings at its own place.** `LatencyProbes` walks the members from the same start on every node. Nodes that start together all ping the same three peers: one idle node of 256 had 146 requests a second, against a median of 11.
3. **Read a build's blocks by node instead of by task,** and send a step's sources once to each node.

## A wrong guess

The first run kept the simulation's usual memory budget, which gives the index 32 KB. Sixteen nodes then took nearly six minutes, and stack samples showed them counting pairs. With a real budget and a scan a third shorter, they took 40 s.
