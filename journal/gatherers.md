# Rows gather their reports, and watermarks come every 40 ms

- **Decision:** from 32 workers on, one node in each row of √n passes the row's reports to the controller in one request, just before the round, and its heartbeats in another. A node that waits too long also asks directly. A calm controller reconciles on changes.
- **Stands:** yes.
- **Evidence:** simulated, with the product's code and a cost for each message. Each part was switched off by itself. One run on 64 machines, among other changes.
- **Repeat it:** `LargeClusterTest`, and [`ManyNodes`](many-nodes.md) with `-Dmessage.micros=225 -Dseed=1000019 -Dwithout.cut=true` and the arguments `64 8`. `-Dstalls=5` adds stalls.

## The problem

On 64 machines an acknowledgement took 316 ms at the median and 623 at p99, against about 60 ms on six nodes. A request costs each end 0.45 ms of its only core, so the controller spaced its rounds by 2.5 ms for each report, which is 160 ms.
A shard has one report under way, and sent the next as soon as it had the reply. So an entry waited for the rest of one round, and then for the whole of the next. Even so, the controller's core was 90% busy.

## The roofline

An entry must be synced, reach the controller, be committed and be acknowledged. That is four round trips and two syncs, so about 15 ms at the machines' least round trip of 2 ms. Rounds that are T apart add T/2, and the shard's own pace adds about 15 ms.
With every node reporting, rounds 40 ms apart would bring the controller 900 reports and 256 heartbeats a second, which is half of its core before it does any work. With rows it is 200 and 32. So the limit at this pace is about 50 ms.

## The options

| Option | Verdict |
|---|---|
| Report directly, just before the round | It saves most of one of the two waits, but the rounds stay 160 ms apart. |
| The controller asks the gatherers | One exchange could carry the last round's replies and fetch the next reports. But each acknowledgement would wait a further period. |
| The reserved nodes gather | They are quick, and the controller would have three requests a round. But each would get 300 requests a second, beside the head or the builder, and more with each node. |
| **A node of each row gathers** | Chosen. It costs eight nodes 5% of a core each. |
| Heartbeats in the same request as reports | It would save the controller 32 requests a second, or 1.4% of its core. A report is answered after a round, and a heartbeat when there is news, so the controller would need a mailbox for each row. Not built. |
| Rounds 60 ms apart, not 40 | An acknowledgement took 66/150 ms, against 52/110. |

A gatherer learns from each reply when the next round is due, and sends two of its measured round trips earlier. The controller ends all holds of one gatherer's heartbeats at the same moments, so a row falls into step by itself.

A gatherer passes on no failure, and never retries. The node then asks the controller itself. It also does so after twice its usual wait, and at least 100 ms, and then uses the next node of its row for five seconds.
If the gatherer's reply comes no later than the direct one, the controller was slow, and the gatherer is excused. The controller already asked a node itself before it called that silent.

## What each part gains

A scan of 900,000 links a second on 64 nodes, for eight seconds. Times are ms, as median/p99. Every answer was right. Raft's messages, syncs and the work on links cost nothing here.

| One-way delay of the network | Acknowledgement, 0.1 ms | 3 ms | 3 ms, another seed | Send to answer, 0.1 ms | 3 ms | 3 ms, another seed |
|---|--:|--:|--:|--:|--:|--:|
| Direct reports | 257/444 | 277/497 | 273/439 | 305/556 | 404/566 | 394/535 |
| Gathered, and sent as soon as the last reply is in | 78/146 | 110/215 | 111/218 | 162/253 | 313/506 | 320/565 |
| Gathered, and sent just before the round | **51/110** | 99/**498** | 88/176 | 141/229 | 301/541 | 312/512 |

The controller's requests fell from 780 a second to 430, though it makes four times as many watermarks. On the quick network the acknowledgement is at its limit.

**Much of the gain is lost again in the ring.** The watermarks had been pacing its rounds. Those now ran back to back, so a question more often waits for one that began without its link, and a median node's messages went from 0.20 of a core to 0.38.

With five stalls a second, each of 50 to 300 ms on some node, at 3 ms, and with the larger burst limit below. These are single runs, on a later ring.

| | Acknowledgement | Send to answer |
|---|--:|--:|
| Direct reports | 272/468 | 696/1,263 |
| Gathered, with no hedging | 89/416 | 648/1,178 |
| Gathered and hedged | 93/296 | 522/956 |

On 64 machines, in one run that had other changes too, an acknowledgement went from 316/623 to **125/400** ms, of which the controller's part was 66. A question went from 230/917 to **400/880**, for the reason above.
The controller's packets fell from 3,500 a second to 2,350.

## A wrong guess: the p99 of 498 ms

We blamed a storm of hedged reports, which would lengthen the rounds and so cause more. With stalls the p99 was 922 to 1,020 ms with hedging and 341 without, which seemed to prove it. But no report had been slow.
The shards had run out of credit. A ring that has been idle may lag by 250,000 links, which on 64 nodes is a quarter of a second of the scan. With rounds 160 ms apart the shards had overrun that limit before they heard of it.
The limit is now 15,625 links a shard from 16 homes on, and that seed's acknowledgement became 84/151 ms, on a ring that had also changed meanwhile.

The same trace showed that rounds which change nothing were not paced at all, so the gatherers lost their step whenever credit ran out. Such rounds are now paced too.

## Reconciling on changes

A reconciliation of 64 nodes took about 2 ms of a quick core, and comes before the round's entry. It ran every 80 to 100 ms.
It now runs that often only during a job, a rebuild or a node's silence, or when the metadata, a head's eras or anything but a gauge in a heartbeat has changed. Otherwise it runs twice a second.
That made 2 a second when idle or under ordinary load, and 4.4 in the scan. It saves one or two hundredths of the controller's core, and we could not see it in the waits.

## What stands in the way

- Each question's read is confirmed by all four followers. That is 240 requests a second on the machines, and now its largest item. Asking two at first would halve it, but the read would then wait for the slower of those two.
- Every node still pulls the archive once a second, and the alerts' blocks every five. That is 77 requests a second on 64 nodes, and the only work that still grows with each node.
- A gatherer that stalls still holds up its row's eight shards for 100 ms.
