# The hard day, on 64 machines

- **Decision:** One script runs the desk's hard day, so that every version meets the same one. **Version 0.4 misses its targets.** One day of three held, with a p99 of 1.4 to 4.1 s in each minute. In two, fresh answers stopped for minutes.
- **Stands:** yes.
- **Evidence:** Three runs on one fill, of which the last two had the released code. Every answer was checked, and none was wrong.
- **Repeat it:** [`harness/machines/day.py`](../harness/machines/README.md).

## The questions

One machine cannot answer these: it has no room for 15 billion links, its nodes share a disk and their pauses, and their messages cross no network.

1. With 15 billion links stored, is each minute's p99 within a second, in a scan of 900,000 links a second beside a small cut, the weekly cut, views and watches?
2. How long do answers and acknowledgements stop when the machine of a home, the head, the builder or the active controller is destroyed, frozen or restarted?
3. How long do a small cut and the weekly cut take at that size, and which of their steps is longest?

The first answer is no. For the others, see [the faults](#the-faults) and [the cuts](#the-cuts).

## The method

Each of 64 virtual machines had one core and 2 GB, page cache included, and 24 GB of free disk. Five more, of four cores, sent the load. All traffic used TLS.
The network is a tunnel that runs on each node's own core. Hosts stole 10 to 18% of a mean machine's time, against 5 to 8% in [earlier runs](where-the-time-goes.md).

[The script's page](../harness/machines/README.md) has the schedule. The scan came from 40,000 connections. Sixty analysts asked throughout, and 100 batches a second were followed by a question about one of their links, which was repeated until it was answered.
Three views each had 1.1 to 1.3% of the links, and five analysts of their own, who paused for a second between questions. Ten watches had 200 names each, and five of them a target. The small cut dropped one sensor's 2 million links.

### The fill

The history was 35 days of ordinary traffic, in order: **15.12 billion links and 1.51 billion entities, in 55 minutes,** at `06002e57`. That is 4.6 million a second, checks included. All 269,669 answers were right.
One machine was replaced after ten minutes, because its host stole 44% of its time. The forest took 77 bytes an entity with all copies. Links, index and the reserve for a cut brought a node to about 9.5 GB, where we had reckoned on 12.
All nodes were then restarted on the newer code, and the cluster was whole after 35 s. The three views were built in under two minutes.

## The first day, at `12a1c07b`

It began with 15.15 billion links. Times are in ms, as median / p99, for the requests that were due in that minute. The last column is the longest time in which no analyst got an answer.

| Minute | What began | Acknowledgement | A question | Send to answer | No answer |
|--:|---|--:|--:|--:|--:|
| Warm-up | | 374 / 2,712 | 1,027 / 3,448 | 1,913 / 5,546 | 3,169 |
| 1 | | 278 / 1,740 | 784 / 2,109 | 1,192 / **2,768** | 1,178 |
| 2 | The small cut | 559 / 4,491 | 1,049 / 4,721 | 1,876 / **6,629** | 4,520 |
| 3 | The weekly cut is ordered, and waits | 493 / 2,369 | 1,137 / 2,519 | 1,754 / **3,963** | 1,343 |
| 4 | A home restarts | 506 / 2,208 | 1,235 / 2,948 | 2,098 / **3,947** | 2,548 |
| 5 | | 501 / 2,592 | 1,263 / 2,897 | 1,822 / **4,259** | 1,169 |
| 6 | The builder freezes; the scrub | 766 / 14,687 | 1,259 / 15,368 | 2,167 / **28,527** | 14,109 |
| 7 | | 9,388 / 20,785 | 11,247 / 377,086 | 25,532 / **394,235** | 18,087 |
| 8 | The replays | 35,956 / 70,748 | 343,008 / 357,906 | 327,279 / **358,327** | **340,677** |
| 9 | | 43,530 / 67,029 | None began | 269,172 / **298,832** | |
| 10 | A machine is destroyed | 1,652 / 22,973 | None began | 209,212 / **238,938** | |

**Fresh answers stopped for 341 s, and came back only once we had paused the clients,** for 97 s. The waits from minute 7 on include that pause. No link was lost, and all 87,929 answers and 1,232 alerts were right.
The frozen builder cost 1.7 s without an answer, and the restarted home 2.5 s. The destroyed machine had been the head until 9 s before. It was struck 148 s late, by our slip, when answers had already stopped.

### How it came to stop

This is our reading of the logs and records. Only the last step was tested, by the pause.

1. **The views filled the cores.** Each runs rounds of its own over all homes, two a second, and each ring may spend a third of a core on messages. With the small cut, 5 to 8% of a mean core was idle.
2. **The first scrub began,** ten minutes after the nodes' start. It read 80 to 90 MB a second on every node for two minutes. Half a minute later, acknowledgements stopped for 13 s.
3. **A slow home ended the ring epoch.** The replay of 39 million links took 30 s, hardly faster than the scan. Each further stall of a second or two on any machine began the next epoch, and there were nine in 3.5 minutes.
4. **The waiting questions then kept it down.** About 25,000 had piled up. Whichever node became the head got 7,000 packets a second, was taken for slow or silent within 10 to 30 s, and lost the ring. That went on after the scan had ended.
   With the clients paused, the ring replayed 155 million links in about 65 s.

The desk's 60 analysts could not have piled up so many questions, but a program that follows each link could. We left the workload as it was, and changed the system.

| The change | For step |
|---|--:|
| In a large cluster, a view that has caught up rests between rounds (`ring.head.RoundPace`). | 1 |
| [The scrub is paced.](scrub.md) | 2 |
| A large cluster replays for a home that is only slow after two minutes, and never for a slow head or stage. | 3 |
| While the ring is behind, each gateway lets only four fresh questions through. | 4 |

There was no time to measure these apart. Our first idea for the views, twelve times the usual pause for each request, would have changed nothing: a round had only 12 requests a node, and already took longer than that.
A view's rounds fell from about 1.7 a second to 1.1, which is less than we had hoped. In minutes 2 to 5, a node's letters, claims and binds fell from 159 a second to 56, and the build's share of a core rose from 13 to 17%. The price is that a question in a view took a median of 2.8 s, against 1.6.

## The second day, at `093a15ab`

That is the released code. All nodes were restarted on it, three minutes before its scan. The first week had been cut, so the day began with 12.7 billion links and 1.8 billion entities. The scrub began in minute 6, and nodes then read 25 MB a second.

| Minute | What began | Acknowledgement | A question | Send to answer | No answer |
|--:|---|--:|--:|--:|--:|
| Warm-up | | 202 / 1,093 | 409 / 957 | 638 / 1,697 | 427 |
| 1 | | 181 / 786 | 433 / 892 | 651 / **1,359** | 430 |
| 2 | The small cut | 401 / 1,241 | 571 / 1,431 | 1,030 / **2,187** | 753 |
| 3 | The weekly cut is ordered, and waits | 298 / 1,013 | 514 / 1,242 | 859 / **1,714** | 622 |
| 4 | The active controller restarts | 630 / 2,929 | 508 / 2,689 | 1,206 / **4,077** | 1,355 |
| 5 | | 422 / 1,442 | 450 / 973 | 925 / **2,106** | 482 |
| 6 | A home freezes | 322 / 1,687 | 416 / 1,496 | 807 / **2,288** | 925 |
| 7 | | 305 / 1,046 | 376 / 794 | 724 / **1,499** | 386 |
| 8 | The head is destroyed | 567 / 2,154 | 477 / 1,536 | 1,131 / **2,924** | 1,564 |
| 9 | | 439 / 1,919 | 501 / 997 | 968 / **2,462** | 291 |
| 10 | Its replicas are made elsewhere | 387 / 1,828 | 538 / 1,106 | 968 / **2,442** | 617 |
| All ten | | 381 / 1,984 | 471 / 1,272 | 914 / **2,776** | 1,564 |

All 136,142 answers and 1,179 alerts were right, and the main ring began no new epoch. The slowest link took 9.3 s, in minute 7. We have not traced it.
A mean core computed for 49% of the time, spent 19% on the tunnel, lost 11% to its host, and was idle for 20%. A round took 260 to 350 ms.
Of an acknowledgement's mean 447 ms, 191 were for the controller and 127 for the third replica. So from minute 4 on, acknowledgements made more of the p99 than questions did.

## The third day, at `093a15ab`

It began four minutes after the second, with 13.3 billion links and 2.3 billion entities. **It did not begin clean,** since we had no time to wait. The second day's small cut was still writing, and its weekly cut was waiting.
The machine that replaced the destroyed one was still being filled. So this day met the late steps of a cut, and a move of replicas, and its own two cuts never began.

| Minute | What began | Acknowledgement | A question | Send to answer | No answer |
|--:|---|--:|--:|--:|--:|
| Warm-up | | 353 / 1,242 | 465 / 1,022 | 855 / 2,139 | 321 |
| 1 | The cut copies its base | 698 / 2,561 | 727 / 1,727 | 1,525 / **4,156** | 1,136 |
| 2 | The controller changes its leader | 1,191 / 3,919 | 653 / 1,948 | 2,127 / **5,147** | 1,646 |
| 3 | | 706 / 2,775 | 552 / 2,421 | 1,436 / **4,041** | 1,704 |
| 4 | The builder restarts | 2,758 / 17,287 | 634 / 17,666 | 8,160 / **25,597** | 17,148 |
| 5 | | 12,143 / 21,803 | 2,970 / 514,215 | 43,563 / **525,758** | 18,975 |
| 6 | The head freezes | 8,690 / 19,863 | 67,040 / 464,626 | 107,062 / **484,567** | 15,992 |
| 7 | | 1,693 / 12,730 | 356,832 / 398,524 | 350,713 / **427,422** | 38,978 |
| 8 | The active controller is destroyed | 2,036 / 7,581 | 336,306 / 359,074 | 321,050 / **369,836** | **189,495** |
| 9 | | 3,809 / 64,368 | None began | 265,923 / **311,018** | |
| 10 | | 38,486 / 66,036 | None began | 206,892 / **250,951** | |

No link was lost, and all 91,137 answers and 1,175 alerts were right. The longest time without any answer, to an analyst or about a batch, was 111 s.

**The four changes did not end the stop.** In minute 4, rounds twice waited 15 s for an era to end or retire. We did not find what held the eras up. Questions then piled up faster than they were answered, and rounds took 2 s.
The head changed four times, and after the controller's loss its leader changed six times in 100 s. Three ring epochs followed, for homes that had fallen silent.
Two minutes after the scan's end the ring had no links left to take in, but 22,000 questions were still waiting. Answers came in bursts 6 to 17 s apart, and the status showed the ring as recovering.
We paused the clients for 12 to 40 s, and woke them one by one. All questions were then answered within a minute. We do not know whether they would have been without that.

## The faults

These are the longest times, in seconds, from just before each fault until 45 s after it. Most targets are 2 s, but 0.5 s for a planned stop and for a home.

| Victim | Fault | Day | No answer | No acknowledgement | The slowest link |
|---|---|--:|--:|--:|--:|
| A home | Restarted | 1 | **2.5** | 1.4 | 5.0 |
| A home | Frozen | 2 | **0.9** | 0.6 | 3.5 |
| The builder | Frozen | 1 | 1.7 | 0.4 | 7.2 |
| The builder | Restarted | 3 | **12.1,** from 23 s after it | 11.2 | 33 |
| The head | Destroyed | 2 | 1.6 | 1.5 | 4.6 |
| The active controller | Restarted | 2 | **1.4** | 1.8 | 5.2 |

The other three faults struck a cluster that was already far behind, and say nothing of their own cost: the first day's destroyed machine, and the third day's frozen head and destroyed controller.

## The cuts

Every cut also built the three views again. The targets are 30 s for the small cut and 90 s for the weekly one. Times are in seconds, from when the cut began to run.

| Cut | Links stored | Beside | Reading | Settling | Joining | Writing | Copying | Catching up | In all |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| Day 1, 2.3 million links | 15.3 billion | The scan until its settling, and then a repair | 568 | 227 | 18 | 112 | 229 | 155 | **1,309** |
| Day 1, a week of 3.0 billion | 15.7 billion | Nothing | 185 | 168 | 16 | 94 | 104, with the next | | **567** |
| Day 2, one sensor | 12.8 billion | Two scans, with a pause of four minutes, and six faults | 364 | 292 | 22 | 156 | Over 600 | | **Not done after 1,570** |

No weekly cut ran beside a scan, because each waited for the small one. The first week's cut was not yet purged three minutes after it took effect, with a restart of all nodes in between.

- **A small cut costs as much as a weekly one.** It reads every link and writes every entity.
- **Moving a partition sends a cut back to its reading.** On the first day, replicas returned to the replaced machine just as the base was finished. The cut then ran 5 reading tasks and 38 settling tasks again, for a single write. On the third day it ran 70 reading tasks again, beside the scan.
- **The build gets 13 to 17% of a core** beside the scan. Half of the nodes had read their shards after 249 s, and the last after 363.

No node had more than 1,580 MiB resident. The fullest disks were two that had taken a fourth replica, at 88% before the third day.

## What we had guessed wrong

- We expected the faults to be the hard part. In a cluster that kept up, none stopped answers for more than 2.5 s, unless the builder's restart set off the third day's trouble. Both long stops began minutes before any machine was destroyed.
- We took three views of 1% for a small load. Their cost is in rounds, and hardly depends on how many links they have.
- After the second day we believed the stop cured. That day never reached a cut's copying.
- We planned 20 minutes for a day and its cuts. The first took 34.

## What stands in the way

1. **A pile of questions outlives its cause.** The gateways hold questions only while the ring is behind, and the head was still lost once it had caught up. Admit only as many as the head can answer, at all times.
2. **Find what held up the eras** on the third day. The suspects are the builder's restart, about 25 s earlier, the copying of the base, the new machine's replicas, and a few machines whose hosts stole half of their time.
3. **Feed all views from one round,** so that their messages do not grow with their number.
4. **Move no partition while a base is being built,** unless it has lost a copy.
5. **A small cut must not rebuild the forest.**
