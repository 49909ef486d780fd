# The hard day, on 64 machines

- **Decision:** One script runs the desk's hard day, so that every version meets the same one.
- **Stands:** yes.
- **Evidence:** Single runs on virtual machines, with every answer checked.
- **Repeat it:** [`harness/machines/day.py`](../harness/machines/README.md).

## The questions

One machine cannot answer these: it has no room for 15 billion links, its nodes share a disk and their pauses, and their messages cross no network.

1. With 15 billion links stored, is each minute's p99 within a second, in a scan of 900,000 links a second beside a small cut, the weekly cut, views and watches?
2. How long do answers and acknowledgements stop when the machine of a home, the head, the builder or the active controller is destroyed, frozen or restarted?
3. How long do a small cut and the weekly cut take at that size, and which of their steps is longest?

The answers are in the runs below. **The first is no.**

## The method

Each of 64 virtual machines had one core and 2 GB, page cache included, and 24 GB of free disk. Five more, of four cores, sent the load. All traffic used TLS.
The network is a tunnel that runs on each node's own core. Hosts stole 10 to 14% of a mean machine's time, against 5 to 8% in [earlier runs](where-the-time-goes.md).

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
