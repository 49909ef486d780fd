# Where the time goes on 64 machines

- **Decision:** The machines mostly wait, so change how they coordinate before making anything cheaper. The last steps of a cut are the worst part by far, and then the rounds.
- **Stands:** yes.
- **Evidence:** [The last table](#with-standbys-and-traced-rounds-at-c0bd92b2) is the newest here, and [a later entry](slowest-rounds.md) has the next. Single runs on virtual machines. Every answer was checked, and none was wrong.
- **Repeat it:** `bin/bench flood --trace` on five load machines, `harness/machines/record.py` beside each node, and then `harness/machines/report.py`.

## The questions

One machine cannot answer these, since its nodes share a disk and their pauses, and their messages cross no network.

1. In a scan of 900,000 links a second, alone and beside a cut and a machine's loss, how far is an answer's time from the least that these machines could need?
2. Are the machines computing, sending, on disk or waiting meanwhile, and which of them do the others wait for?
3. How long is the tail of each step of a cut?
4. Do the changes that those figures lead to gain on real machines what they gain on one?

## The method

Each of 64 machines had one core and 2 GB, page cache included. All traffic used TLS. Sixty analysts asked throughout, and 100 batches a second were followed by a question about one of their links.
The store had 2 billion links and 0.2 billion entities at the start. That is far from the brief's 93 billion, which these machines' 24 GB of disk cannot hold.

The shares of a machine's time are the kernel's own counts, taken each second. "Network" is all CPU outside the node's process: mostly the tunnel that carries its packets, and the recorder itself.
"Stolen" is time in which the machine wanted to run and its host ran something else. A machine has finished a step of a cut when its build's thread has done 98% of its work in that step.

## Before the work on speed, at `96f4163b`

| Run | Took | Limit | Half | 90% | Last | Computing, % | Network | Stolen | Disk | Waiting | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Scan at 900,000/s,** send to answer, ms | | 37 | 648 | | p99 1,427 | 33 | 17 | 7 | 1 | 43 | Waiting for others: the slowest 1% of questions began in 14 of 100 seconds, and on no node in particular. |
| … its acknowledgement | | 20 | 316 | | p99 623 | | | | | | The controller had 10% of its core left. |
| … an analyst's question | | 17 | 230 | | p99 917 | | | | | | Rounds, of which there were 4.5 a second. |
| **30,000/s,** a question, ms | | 17 | 112 | | p99 352 | 11 | 10 | 6 | 0 | 72 | The controller was 80% busy even here. Three quarters of the slowest fell into two seconds. |
| **A weekly cut** beside that scan, s | 207 | 31 | | | | | | | | | |
| … reading | 36 | | 11 | 19 | 35 | 55 | 16 | 9 | 0 | 20 | The controller's node, with no idle time. |
| … settling | 25 | | 14 | 17 | 24 | 48 | 22 | 13 | 0 | 17 | The same. |
| … joining | 17 | | 16 | 16 | 16 | 32 | 20 | 8 | 0 | 39 | One task joins, and all others wait for it. |
| … writing | 29 | | 15 | 17 | 28 | 44 | 18 | 8 | 1 | 29 | The controller's node again. |
| … copying | 12 | | | | | 33 | 29 | 15 | 0 | 23 | Not measured: the build's thread has no part in it. |
| … catching up | 86 | | | | | 38 | 21 | 9 | 0 | 31 | All wait for each other, in the rounds of two forests. A machine was destroyed 50 s into it. |
| **Send to answer during the cut,** up to its writing, ms | | 37 | 700 to 2,500 | | p99 2,500 to 7,100 | | | | | | |
| … while it caught up | | 37 | **5,500 to 28,700** | | **p99 39,000** | | | | | | Senders were slowed to half their rate, with a third of every core idle. |
| **A machine destroyed** in that step: no fresh answer, s | 10.3 | 0.1 | | | | 38 | 21 | 10 | 0 | 32 | A fault. Both forests replayed their eras. |
| **Scan at 2 million/s,** send to answer, ms | | 37 | 1,622 | | p99 4,775 | 38 | 19 | 9 | 1 | 34 | Waiting for others, during a repair. |
| **Mixed scan at 900,000/s,** ms | | 37 | 1,791 | | p99 7,643 | 33 | 15 | 10 | 1 | 40 | The same, and a slow home was moved. |

The cut dropped 375 million links, and its run had 40,000 connections. Its ranges are over periods of 20 s. The last two rows ran on 63 machines. No node had more than 1,311 MiB resident.

### How the limits were counted

- **A request.** A message takes 1 ms on these machines' network, and about 0.45 ms of CPU at its two ends. An acknowledgement needs ten in a row: to the gateway, the leader, its followers and back, the controller, its followers and back, and three to return.
  With 5 ms of work on the batch, that is 20 ms. A question needs twelve: two to reach the head, six for a round, two for the builder and two to return. No design with rounds reaches that under load, since a link also waits for the round before its own.
- **The cut.** The builds' threads ran for 11.8 s on the mean node. The scan leaves 43% of a core, so that takes 27 s if it is spread evenly. The 25 million links that arrive meanwhile cost 4.6 µs each in the feed and the directory, which adds 4 s.
- **A loss.** No node can be called silent sooner than the usual pauses of a healthy one, which are about 0.1 s here.

### What the machines did

In the plain scan the mean node's threads ran for these milliseconds a second: calls between nodes 86, Ratis 45, the index 35, the feed 32, the directory 32, upkeep 25, HTTP 19, the main loop 15, the parser 13 and the compiler 13.
It sent 200 requests a second and served as many, in 1,600 packets. With the tunnel, a request cost each end 0.64 ms.

**Three requests in five were a round's letters:** 26 from each node in each round. Raft's were 22 a second, and batches 14. The active controller sent 195 a second only to confirm that it still led.

**The host steals up to a third of a machine's time,** and the node's own probes hardly see that. Among 64 machines some node is therefore always held up, and every round waits for it.

### What we had guessed wrong

- We took the ends of eras for the main obstacle to the goal. They set the p99 of a plain scan, but the catching up of a cut costs thirty times as much. The [earlier run](sixty-four-machines.md) had missed that, because its scan ended before that step.
- We expected slower processors to make the tails. In every step with a tail, the last machine was the active controller, whose processor was ordinary.

## After the first work on speed, at `6942a383` and `1194c287`

These ran on a second set of machines, which was worse and grew worse still: hosts stole 8 to 12% of a mean machine's time, and up to 58% of single ones. So they cannot be compared with the table above.

### The versions in turn, on the same machines

Each run founded a cluster, sent 200,000 links a second for 45 s, and then the scan at 900,000 for 130 s. The figures are for its last 70 s, as median/p99 in ms. There was one run each, in this order.

| | Acknowledgement | A question | Send to answer | Longest gap | The worst gap of its first minute |
|---|--:|--:|--:|--:|--:|
| 0.3.1 | 764/5,328 | 1,063/8,839 | 2,635/10,166 | 8,030 | 21,050 |
| This version | 272/1,559 | 579/2,489 | 927/3,127 | 2,474 | 14,037 |
| The same, with the scan's rounds on the grid and not through [hubs](hubs.md) | 158/616 | 491/1,265 | 698/1,531 | 600 | 29,639 |

The generator now leaves nodes that say that they are slow or reserved, as the product's client does, and only this version reserves any. In the second run one machine's disk became slow, and the controller's node was saturated.
So the third does not show that the grid beats hubs, though its rounds were shorter too (294 against 342 ms). An earlier run on the grid, begun cold, gave 1,016/3,581. **Hubs have no measured gain at this rate,** and the next runs should settle whether they stay.

### The table again

The store had 2.6 to 3.2 billion links, and about a billion entities at the cut. That is three times the entities of the first cut.

| Run | Took | Limit | Half | 90% | Last | Computing, % | Network | Stolen | Disk | Waiting | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Scan at 900,000/s,** send to answer, ms | | 37 | 960 | | p99 2,319 | 30 | 13 | 12 | 1 | 44 | Three quarters of the slowest questions began in one second, and waited for one long round. We did not find its cause. |
| … its acknowledgement | | 20 | 152 | | p99 963 | | | | | | The slowest waited 915 ms in a leader's queue. |
| … an analyst's question | | 17 | 771 | | p99 1,571 | | | | | | 254 ms for the round before, and 437 for its own. |
| **30,000/s,** a question, ms | | 17 | 107 | | p99 316 | 15 | 10 | 8 | 0 | 67 | One gap of a second. |
| **A weekly cut** beside that scan, s | 502 | about 90 | | | | | | | | | |
| … reading | 74 | | 43 | 72 | 74 | 49 | 14 | 11 | 0 | 25 | See below. |
| … settling | 152 | | 128 | 144 | 150 | 41 | 17 | 12 | 1 | 29 | A machine was destroyed a minute into it. |
| … joining | 43 | | 40 | 41 | 42 | 34 | 17 | 12 | 1 | 37 | A dozen steps, in each of which all wait for all. |
| … writing | 83 | | 68 | 81 | 82 | 42 | 17 | 12 | 1 | 28 | See below. |
| … copying | 52 | | | | | 31 | 23 | 15 | 0 | 31 | Not measured. |
| … catching up | 96 | | | | | 32 | 12 | 8 | 2 | 46 | The scan had ended. It took in about 340 million links. |
| **Send to answer during the cut,** but for the rows below, ms | | 37 | 730 to 1,340 | | p99 1,300 to 2,800 | | | | | | |
| … while the base was copied | | 37 | **14,800** | | **p99 31,700** | | | | | | Not traced. All nodes copy at once, at full speed. |
| **A machine destroyed:** no fresh answer, s | 10.2 | 0.1 | | | | | | | | | The replay of 6.4 million links took 6.4 s. A node had been taken for silent 19 s earlier, which cost 6.1 s. |

The builds' threads ran for about 33 s on the mean node, from which the cut's limit is counted as before. The cut's tails cannot be read off this time: the measure now finds nodes that had almost no tasks, because they are spared.
The build's thread had only 8 to 16% of a core while a quarter of it was idle. No answer was wrong, and no node had more than 1,304 MiB resident.

### What we learned

- **Acknowledgements take half as long, and questions have gained nothing.** Rounds now follow each other at once, so a question waits for one and a half of them. A round takes 260 to 440 ms, where its [roofline](hubs.md#the-roofline) is 47 for a fifth as many links.
- **The hosts' pauses explain about 80 ms of a round.** A program with real-time priority slept for 5 ms at a time on every machine. At a random moment the worst of 64 was 9 ms late on average, and 67 at p99. Without the eight worst machines that was 3.5 and 18.
- **It is not lost packets.** One segment in 10,000 was sent again, nearly always needlessly, and a node had 14 timeouts in half an hour.
- **The network's thread waits for its core twice as long as it runs:** 150 to 170 ms a second against 80, although its priority is raised. The tunnel is in another scheduling group, and HTTP's thread has a higher priority.
- **Every remedy that moves a home costs more than it saves, so far.** Each is a replay of 1.5 to 2.5 s, and in the runs that had one, that was the p99.
- **We blamed the pacing of a build's bytes for a cut of 464 s,** at `e6f54565`, and [took it out](cuts-beside-a-scan.md). The next cut took 502 s without it, for more than twice the entities, and its copying stopped fresh answers. The paced copying had run after its scan had ended. So pacing may well be needed for that step alone.
- **A cold cluster can [replay again and again](bugs/a-cold-cluster-replays-again-and-again.md),** in both versions.

### What stood in the way then

1. A round waits five times for the slowest of all nodes, and on such machines some are always starved. Only rounds that go on without a node, and homes that move without a replay, can end that. They would also end the 10 s at a loss.
2. About 200 ms of a round are still unexplained. Time each stop of a letter.
3. The copying of a base must give way to rounds and batches.
4. The new rule for slowing senders has still not met a scan on these machines, since both cuts outlasted their scans.

## With standbys and traced rounds, at `c0bd92b2`

This was a third set of machines. Hosts stole 5 to 8% of a mean one, and over half of single ones for seconds. That is between the two earlier sets, so the tables compare only roughly.
[The work before it](stops-of-a-letter.md) has comparisons within one set. The store had 1.7 billion links and about 0.3 billion entities at the first cut, which dropped 284 million.
One scan of 900,000 links a second over 40,000 connections outlasted that cut and the next week's. Each figure is from a single run.

| Run | Took | Limit | Half | 90% | Last | Computing, % | Network | Stolen | Disk | Waiting | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| **Scan at 900,000/s,** send to answer, ms | | 37 | 429 | 748 | p99 1,404 | 26 | 13 | 5 | 1 | 56 | The slowest questions began in 6 of 130 seconds. One gap of 1.7 s is unexplained. At two others, a host took half of a machine's time. Periods of 20 s had a p99 of 683 to 1,910. |
| … its acknowledgement | | 20 | 106 | 203 | p99 538 | | | | | | At those moments, batches waited 467 ms in a leader's queue. |
| … an analyst's question | | 17 | 285 | 534 | p99 974 | | | | | | 90 ms for the round before, and 170 for its own. |
| **A weekly cut** beside that scan, s | 164 | about 25 | | | | 41 | 17 | 7 | 1 | 34 | |
| … reading | 18 | | 11 | 18 | 18 | 52 | 14 | 7 | 0 | 27 | A node with 1.3 times the median's work. |
| … settling | 33 | | 32 | 33 | 33 | 41 | 18 | 7 | 1 | 33 | All wait for each other's short replies. The build had 8% of a core. |
| … joining | 13 | | 11 | 12 | 12 | 34 | 19 | 7 | 0 | 40 | A dozen steps, in each of which all wait for all. |
| … writing | 25 | | 21 | 23 | 24 | 48 | 18 | 7 | 1 | 27 | A machine was destroyed 17 s into it. |
| … copying | 17 | | | | | 35 | 22 | 8 | 1 | 35 | Not measured. |
| … catching up | 59 | | | | | 38 | 17 | 5 | 1 | 39 | The scan went on at its full rate. |
| **Send to answer during the cut,** ms | | 37 | 729 | 1,135 | p99 1,612 | | | | | | Rounds took 320 ms. By step, the p99 was 1,204 to 1,939. |
| … while the base was copied | | 37 | 802 | 1,354 | p99 1,640 | | | | | | |
| **The next week's cut,** on 63 machines beside a repair, s | 210 | about 30 | | | | 41 | 18 | 8 | 1 | 33 | A machine was frozen as the settling began, which took 51 s. |
| … send to answer, ms | | 37 | 681 | 1,074 | p99 1,540 | | | | | | |
| **A machine frozen** for 30 s: no fresh answer, s | 1.1 | 0.1 | | | | 38 | 18 | 7 | 1 | 36 | It had homes, and led two shards. The slowest link took 2.9 s from sending to its answer. |
| **A machine destroyed** in the first cut: no fresh answer, s | 0.7 | 0.1 | | | | 43 | 23 | 9 | 0 | 25 | **An easy case:** it had been spared before, and had only replicas. |
| **Three machines destroyed,** 40 s apart, in a scan on a fourth set: no fresh answer, s | 0.6, 1.0, 1.0 | 0.1 | | | | 33 | 13 | 7 | 1 | 47 | Each had homes and led a shard. The slowest links took 1.9, 2.9 and 2.7 s. None had the head or the controller. |
| **The scan after both cuts,** send to answer, ms | | 37 | 548 | 952 | p99 1,739 | 29 | 13 | 6 | 1 | 51 | The controller changed its leader twice, and nodes were left out 10 times in 140 s. |

All 217,081 answers were right, and so were the fourth set's 29,397. No node stopped, and no ring epoch began after the first. No node had a full collection, or more than 1,265 MiB resident.
The builds' threads ran for 9 and 11 s on the mean node, from which the cuts' limits are counted as before. We did not run 30,000 links a second, or the faster scans.

The fourth set was founded 35 s before its scan. It began no second ring epoch either, but it had gaps of 6 s as the scan began and again later, and the p99 was still 10 s from 60 to 135 s into it. We did not find the cause.

### What we learned

- **Both targets are still missed:** a p99 of 1.4 s against 0.5, and of 1.6 s beside a cut against 1. The median is half of the last table's, on better machines.
- **The long outages have gone.** Copying a base had cost 32 s, and a lost machine 10 s. In ten minutes with two cuts and two faults, no minute had a p99 above 1.9 s.
- **A cut now takes six or seven times its limit,** while a third of each core is idle. It waits for short replies, and over a third of its time is the catching up.
- **G1 pauses too.** After the fill, the 63 nodes had 538 pauses over 100 ms in 13 minutes, and three over 200. Those that we looked at were mostly the end of a marking. That is now the commonest pause.
- **The nodes wait more than ever,** 56% of the time in the plain scan.

### What stands in the way

1. A round has 16 hops in a row, and each waits for the worst of many machines. Rounds must overlap.
2. A machine that loses half of its time is left out only after a round is overdue. Leaving it out then costs a repeat.
3. G1's marking ends with a pause of over 100 ms. We suspect the unloading of classes and code, and have not tried turning that off.
4. The slowest acknowledgements came when the controller changed its leader. A weak member should leave without that cost.
