# A node whose core is full sheds work, and gets it back when it has idle time

- **Decision:** heartbeats say how busy each node's cores are, by `/proc/stat`. In a large cluster, a node that is full while its neighbours are not hands over its shards, windows and clients, and later its homes. One whose host steals much of its time hands over all at once. In any cluster, a node that held up rounds gets its homes back only once it is as idle as the others.
- **Stands:** in doubt for full nodes. It has shown no gain on real machines, where each move of homes cost 2 to 3 s. The rules for stolen time [have been replaced](slowest-rounds.md#starved-machines).
- **Evidence:** simulated, before and after: one run each for full cores, and three for stolen time, which showed no clear gain.
- **Repeat it:** `BusyNodeDetectorTest`, `LargeClusterTest`, and [`ManyNodes`](many-nodes.md) with `-Dmessage.micros=225 -Dweak.every=16 -Dweak.factor=12 -Dordinary.seconds=45` and the arguments `64 8`.

## The problem

Every round waits for the slowest node. On 64 machines a mean node was 43% idle in the scan, but some were only 19 to 23% idle, and the host took up to 33% of single machines' time.
The probes for slow nodes hardly saw that. They look for faults, and subtract the node's own load on purpose. A node that held up rounds lost its homes, but got them back after a minute whatever its state. Each of those moves is a replay, of 3 to 8 s on the machines.

## The options

| Measure | Verdict |
|---|---|
| A small benchmark on each node | It finds a slow core, but neither stolen time nor a node that has more work than the others. |
| The process's CPU time | It lacks the network's tunnel and the stolen time, which were 24 of a mean node's 57 points. |
| **All time of its cores that is not idle or of low priority** | Chosen. A build or the index fills every core, but gives way, so it does not count. |

| Remedy | Verdict |
|---|---|
| List the node as slow | That exists, but it raises an alert, fails `/readyz`, and lets shards go on without that replica. Nothing is wrong with a busy node. |
| Always leave out the slowest tenth | Its work goes to at most four neighbours, which would then be the slowest. |
| Move everything at once | Stolen time comes and goes, and a replay costs more than a few busy seconds. |
| **Two steps, if all neighbours are 20 points less busy** | Chosen. Leaders, windows and clients move for nothing. Homes follow after a further minute. At first that was 15 s, and on the machines a node then lost its homes for being cold, which cost a gap of 2 s. |

A relieved node has idle time because it was relieved. So each step back needs enough for the work to fit: at most 25% busy for its homes, and 40% for the rest, for 30 s each.

A large cluster also leaves its homes uneven while its median node is over 40% busy. One node's share is worth less there than a replay in a burst.

## What it gains by itself

A simulated scan of 900,000 links a second on 64 nodes. Four of them pay twelve times as much for a message, which makes them 78% busy. Times are ms, as median/p99.

| | Acknowledgement | Send to answer |
|---|--:|--:|
| No node is spared | 50/131 | 170/423 |
| The four are spared | 48/103 | 86/192 |

The first step was enough, and no home moved. The other nodes were only 14% busy here, so this is the best case. At first the weak nodes paid 2.5 times as much, at 0.6 ms a message. They then stayed below the threshold, and nothing changed.

## Stolen time

The first version missed the machines that mattered most. A node whose host takes a quarter of its time may still be a fifth idle, but it loses that time in pieces of 50 to 300 ms. On the machines each of a round's barriers waited about 40 ms for the worst node, and those were mostly the ones with much stolen time.
Stolen time shows in an idle cluster too, and stays with a machine for minutes or longer. So a node is *weak* once its average over about 25 s reaches 15%, and three times the median. It loses its homes at once, and up to an eighth of the nodes may be spared.
A weak member of the controller is replaced while the cluster is quiet, and the head follows. Since stolen time wanders, the wait between two unforced moves of homes doubles from 15 s to ten minutes.

The same scan, with `-Dstolen=12,30,39,47`: four nodes lose 30% of their time, and one of them is the head. Three seeds, as median/p99 in ms:

| | Acknowledgement | Send to answer |
|---|--:|--:|
| Stolen time is ignored | 52/206, 51/171, 52/204 | 90/842, 86/396, 86/179 |
| Weak nodes are spared | 52/280, 52/188, 51/185 | 86/413, 83/248, 84/1,027 |

**That is no clear gain.** The log of the last run shows why the two are alike: the simulated pieces often run together, so the head also names such a home as slow, and they leave one by one in either case. Each p99 rests on about 160 answers.
On the machines the head did not name them, since it looks for delays of 400 ms.

## On the machines, the first version did harm

In a scan with two billion links stored, it spared six nodes, three of them next to a reserved node. Each move of homes cost a gap of 2 s, which set the p99.
Node 22 was reserved, and node 21 was spared. So node 23, the third replica of their shard, got work from both. It was 3% idle, was last in a third of all rounds, and could not be spared itself. It held up rounds four times as long as the node with the most stolen time.

So no node is spared any longer if it shares a shard with a spared one, a full node's neighbours must be within 5 points of the median, and their room is checked again before homes move. That has not been tried on the machines.

Sparing weak nodes was tried there before that rule, in one run, when the hosts took 12% of a mean node. Thirteen nodes were without homes, and rounds still took 270 to 450 ms, with no single culprit. Each of four moves of homes raised the p99 to between 2 and 2.9 s.
**So stolen time was a wrong guess at what makes rounds slow.** If the present rules do no better, homes should move only while the cluster is quiet.

## What stands in the way

- A weak node still holds three shards' replicas, and an acknowledgement waits for all three. The slowest took 0.5 to 1.2 s above.
- **Work moves in pieces that are too large.** A node has two homes and one shard, so a spared node's neighbour gets half as many homes again, or twice the shards. The 20 neighbours of the reserved nodes are therefore the likeliest to be full, and none of them can be spared. Smaller partitions, or passing the extra work along a chain of nodes, would even that out.
- The head knows which nodes hold up its rounds, which is a better measure than either load or stolen time. It does not tell the controller.
- A slow core that is neither full nor stolen from is not noticed.
