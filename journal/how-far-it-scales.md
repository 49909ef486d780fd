# At 256 and 1,000 nodes, the controller breaks first

- **Decision:** none. By its messages, the design reaches 256 nodes of one core with half of each core left, once one timer is raised. At 1,000 it needs a controller with more cores.
- **Stands:** yes. None of the changes at the end is built.
- **Evidence:** **simulated,** with the product's code at `06002e57`, in one run of 64 and of 1,000 nodes and three of 256. Cores are projected from counts. Nothing ran on more than 64 machines.
- **Repeat it:** [`ManyNodes`](many-nodes.md) with the arguments `64 3` or `256 3`. For 1,000 nodes give it 28 GB, `-Dwithout.cut=true -Dordinary.seconds=2` and `1000 1`. That takes 16 minutes of CPU.

## Method

It is that of [the earlier count](many-nodes.md), which came before gatherers, reserved nodes and standbys. Each node gets 14 batches a second, of 32 links (ordinary load) or of 1,024 (the scan), so the load grows with the cluster.
A request is projected to cost each end 0.45 ms and 5 ns a byte. **Every answer was right, and no request was refused.**

The counts are a lower bound. They leave out Raft, HTTP and all work on links, and no fault was injected. A node that is projected to need two cores is not slowed here, so the waits show only the cluster's own pacing.
The phases last 1 to 5 s, and rates include the wait for the last answer. At 1,000 nodes that stretched the scan's one second to 2.7, so its rates are far too low.

## The counts

Cells are requests a second; MB a second; projected cores.

| | 64 nodes | 256 nodes | 1,000 nodes |
|---|--:|--:|--:|
| Stored metadata, KB | 33 | 131 | 526 |
| **Idle:** controller | 140; 0.5; 0.07 | 402; 2.2; 0.19 | 1,359; 17; **0.70** |
| Head, builder or median node | 0.01 cores | 0.01 | 0.01 |
| **Ordinary load,** links/s | 28,672 | 114,688 | 448,000 |
| Controller | 448; 0.9; 0.21 | 1,328; 3.6; 0.62 | 4,654; 29; **2.2** |
| Head | 462; 1.1; 0.21 | 410; 2.7; 0.20 | 1,654; 32; **0.91** |
| Builder | 137; 0.2; 0.06 | 80; 0.4; 0.04 | 74; 1.6; 0.04 |
| Median node | 322; 0.5; 0.15 | 265; 0.2; 0.12 | 475; 0.3; 0.22 |
| Acknowledgement in ms, median/p99 | 43/98 | **602/832** | 616/835 |
| **Scan,** million links/s | 0.9 | 3.7 | 14.3 |
| Controller | 400; 0.9; 0.19 | 574; 3.4; 0.28 | 2,848; 20; **1.4** |
| Head | 454; 2.9; 0.22 | 417; 14; 0.26 | 201; 39; 0.29 |
| Builder | 133; 1.1; 0.07 | 125; 3.9; 0.08 | 75; 5.7; 0.06 |
| Median node | 310; 4.1; 0.16 | 206; 5.4; 0.12 | 567; 2.2; 0.27 |
| Acknowledgement | 45/100 | 121/394 | 524/1,146 |
| Send to answer | 46/102 | 122/426 | 1,596/1,829 |

At 256 nodes the scan had cost the controller 0.98 cores before the gatherers, and an acknowledgement had taken 902 ms.

| A whole cut | 64 nodes, 2.9 million links | 256 nodes, 5 million links |
|---|--:|--:|
| Controller: requests; MB | 1,097; 18 | 5,684; 196 |
| Median node | 1,614; 10 | 4,390; 6 |

The cut of 11.6 million links on 256 nodes did not fit the simulation's 12 GB, and none was tried on 1,000.

## What breaks, in this order

1. **From about 256 nodes, the gatherers can be bypassed just when they are needed.** A report that has waited 100 ms is also sent directly, and its gatherer is then shunned for 5 s. But rounds are 80 ms apart at 256 nodes, and each direct report lengthens the next, up to 400 ms, so more reports are late.
   In the table's ordinary load the controller got 609 direct reports a second. The same run with that timer at 250 ms had next to none, and acknowledged in 110/203 ms. A run with other draws also stayed out of that state. At 1,000 nodes both loads were in it. At 64 nodes rounds are 40 ms apart, and it was not seen.
2. **Every node pulls the history once a second, and the alerts' blocks every five.** At 1,000 nodes that alone is 0.54 of the idle controller's core.
3. **Heartbeats' bytes grow faster than the nodes,** since each reply lists those that are ready: 0.4, 2.1 and 17 MB a second when idle. A cut's new generation also reaches every node from the controller, which sent 133 MB in direct heartbeats alone at 256 nodes.
4. **The head asks every shard directly for a small round.** At 256 nodes, when the gatherers worked, ordinary load cost it 0.45 cores, which is more than the scan did. The busiest node then had 0.50, and send to answer took 336/624 ms. Its messages to the rows also grow: 9 KB each at 64 nodes, 55 KB at 256 and 416 KB at 1,000.

**The builder is far from any limit in these scans,** and so is the metadata's size, at 520 bytes a node. A scan that mixes many sites [sends it far more](summed-growths.md), and was not run here. A link's address has room for 2,048 shards.

## What to change

Let the timer of a report begin from the pace of the controller's rounds. Say in a heartbeat's reply whether there is anything to pull. Send a row what its replies have in common once, and let gatherers pass the metadata on.
The first is one line. It was left alone because it would also change how long a stalled gatherer holds up 64 machines, which were being measured.

## A wrong guess

We expected the scan to be the hard case. At 256 nodes the ordinary load cost the controller or the head more, in every run.
