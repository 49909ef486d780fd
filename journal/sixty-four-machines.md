# Sixty-four machines, for version 0.3

- **Decision:** Homes replace the staged forest. In a large cluster, save messages before anything else.
- **Stands:** yes.
- **Evidence:** Rivals measured, in single runs on three different sets of virtual machines. Every run that finished had all its answers checked, and none was wrong.
- **Repeat it:** `bin/bench flood`, on five load machines, each with its own `--generator` and `--log`.

## The questions

One machine of 32 cores cannot answer these, since its nodes share a disk, and their messages cross no network.

1. Do homes take a scan on 64 machines at least three times as fast as the staged forest? [The rule](homes.md) names that size, so a smaller cluster cannot decide it.
2. Do the network and the slowest of 64 nodes allow five million links a second? A round of homes waits for every node.
3. With billions of links stored, how long does a weekly cut take there, alone and beside a scan, and do answers stay fresh through the loss of a machine?

The answers are yes, no, and [below](#fifteen-billion-links).

## The machines, and their roofline

Each node had one core and 2 GB, page cache included, and no TLS. The slowest core was about 2.5 times slower than the fastest. Batches had 1,000 links, in zstd.

The network is a tunnel that runs on the node's own core. A packet costs about 140 µs there, and a byte 5 ns. So a request, with its reply and acknowledgement, costs each end about 0.45 ms.
Homes had been designed for 0.025. A node is saturated at about 4,000 packets a second, when Ringstream itself gets only 44% of its core.

Five million links a second leave each link 12.8 µs over all nodes. We estimate that this tunnel alone takes 5 µs of that for a batch's packets, and 2 for the bytes.

## A scan at full speed

Nine links in ten bring a new name, and each batch is from one of 5,000 sites of very uneven size. Sixty analysts asked throughout.

| Version | Machines | Million links/s | What limited it |
|---|---|--:|---|
| 0.2.1 | First set | 0.08 to 0.18 | Not examined |
| Staged, at `23c245f0` | First set | 0.07 to 0.25 | The controller and the builders were saturated |
| Homes, at `23c245f0` | First set | 0.6 to 1.2 | Packets: every node called every other several times a round |
| Homes, at `4ff96901` | Second set | 2.5 to 3.0 | The head, which made 1,300 requests a second for 190 questions |
| Homes, at `5f901207` | Third set | 2.9 to 3.3, and 0.8 while a slow home moved | The slowest machine |

The first three were stopped after 70 to 150 s, unchecked, and the first two were still cold. Version 0.2.0 once took a little over a million on 64 machines with fewer sites.
We do not know why the staged forest was so much slower here. Against that older figure, homes gain about three times.

Between the third row and the fourth came [the grid of relays and cheaper homes](homes-tuning.md), and these, which were not timed apart:

- Gateways told all others of their refusals twice a second, which was about 750 packets a second on every node. They now send at most 20 such messages a second.
- A request on a connection that had been quiet for half a second earned a pong beside its reply. In a large cluster that was most requests.
- The controller answered each shard 17 times a second. It now spaces its rounds so as to answer 400 in all.

Packets on an ordinary node fell from 3,300 a second to 1,640, at three times the rate. The new count of requests by kind then showed that every node outside the controller asked up to 54 witnesses each second, for no purpose.

| At `5f901207` | Result | Target |
|---|---|---|
| The scan at 900,000/s, after 40 s | A median of 0.7 to 1.3 s from sending to a fresh answer, and **p99 of 2.1 to 3.6 s** | 5 million/s with p99 of 2 s |
| A scan in which every batch touches 1,000 sites, at full speed | **0.9 million/s, with gaps of up to 9 s** | |
| Ordinary traffic, with a new name in one link of ten, at full speed | 5.5 to 7.2 million/s | |
| Questions at 30,000 links/s, once the backlog had gone | A median of 52 ms, and **p99 of 100 to 150 ms** | 100 ms |

So no rate of the scan that we tried was fresh. The mixed scan is limited by one builder: each window tells it of every set that grew, which was one block for two links.

## Fifteen billion links

The third set went on to 15.7 billion links and 2.16 billion entities, in 40 more minutes. Its disks had 24 GB free at the start, and the fullest had passed 83%.
The history was sent in six passes over the same 37 days. Its two oldest weeks join sites, so each cut splits groups. Only a site's hosts recur, which makes it easier to contract than real traffic.
All nodes were then killed and started at `3d7ab2ad`, and answered after about 16 s. The steps were started by hand, not by one script.

Two machines vanished unplanned, one during the fill and one after the first cut. So the cuts began on 63 and 62 nodes.

| | Result | Target |
|---|---|---|
| A weekly cut of 2.8 billion links, beside 30,000/s | 370 s: reading 120, settling 111, joining 9, writing 72, copying 53, catching up 4 | |
| The same, scaled to 93 billion links; to 5 billion entities | **37 minutes;** 14 | 15 |
| Its purge | **Not done after 140 s,** when a machine vanished | 60 s |
| The next cut, beside a scan of 900,000/s over 40,000 connections, with a machine destroyed 210 s into it | 812 s. The scan ended after 600 of them, so the catching up had no load. | |
| The same, scaled by links; by entities | **98 minutes; 36** | 30 |
| p99 in each minute of that scan | **1.5 to 3.0 s** in nine, **6.2 s** at the loss, and **5.5 s** when the homes were evened out | 1 s |
| The longest time without a fresh answer | **5.2 s,** in each of those two minutes | 3 s |
| A question at 30,000/s, outside the cut | A median of 60 to 95 ms, and **p99 of 150 to 280 ms** | 100 ms |
| Wrong answers, lost links | None | None |
| The most resident memory | 1,448 MiB | 2 GB |

Scaling by links is too harsh, since only the reading grows with them. Scaling each step by its own measure gives 21 minutes for the cut alone.

With 0.8 billion links, on the second set, a destroyed machine cost only 1.9 s without a fresh answer.

## Next steps

1. **Every step of a build waits for its slowest node.** While shards were read, the build's thread averaged 29% of a core and the nodes were 40% idle. The head and the active controller are slowest, because their cores are full of messages.
   Give them no tasks, or let an idle replica repeat a straggler's task. After the loss, settling took 365 s instead of 111, at 7% of a core, while the lost outputs were made again.
2. **A new ring epoch takes 5 s at this size.** We have not divided that up. Loading the new home's filters is the first suspect, and could be done before a planned move.
3. **Gaps of 1 to 1.5 s recur** at 900,000/s, and set the p99. They are unexplained. Compare their times with the ends of eras and with collections on the slowest node.
4. **Sum a set's growths along a row of the grid,** so that a mixed scan brings the builder one block for each set and round.
5. **A lost node's replicas go to the lowest ids,** which are the controller's members.
