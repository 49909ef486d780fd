# A small round goes through hubs

- **Decision:** A round of up to 8,192 links for each home, or 256 among fewer than 24 homes, sends its letters through two *hubs*, and not over the grid. The head chooses hubs among the nodes that have held rounds up least. Letters are packed as bytes.
- **Stands:** yes.
- **Evidence:** Before and after, in a model that runs the product's code on 64 simulated machines, three seeds each. Single runs on 64 real machines showed fewer requests, and no shorter round, but [turns within one run](stops-of-a-letter.md#hubs-against-the-grid) later showed a gain. Nothing was timed on real processes of a single machine.
- **Repeat it:** [experiments/round-model](../experiments/round-model/README.md). `HomeRelayTest` counts the requests. On a cluster, the head's `ringstream_round_phase_seconds` divides its rounds.

## The problem

On [64 machines](where-the-time-goes.md) at 900,000 links a second, a round took over 200 ms, and a question waited for up to two. Letters were 60% of a node's requests, while a mean node was 43% idle.
A request costs each end about 0.45 ms there. On [the grid](homes-tuning.md) every node relays, so the slowest node took part in 56 requests of each round, and every node was on the round's path nine times.

We had planned to remove a third exchange. But the machines counted 26 requests from a node in a round, which is two exchanges already. Sixteen real processes gave two as well, for the workloads `office` and `scan`.
So the cost was that of each exchange.

## The options

These are counts for one exchange among 64 nodes that all feed. An *end* is a request that a node sends or serves.

| Way | Requests in all | Ends at the slowest node | Ends at the busiest | Hops there and back | Times that a byte is sent |
|---|--:|--:|--:|--:|--:|
| Directly | 4,032 | 126 | 126 | 2 | 1 |
| Grid of 8 by 8 | 896 | 28 | 28 | 4 | 2 |
| Grid of 4 by 4 by 4 | 576 | 18 | 18 | 6 | 3 |
| **Hubs** | **176** | **2** | 17 | 6 | 3 |

A *sending hub* gathers the letters of eight feeders. A *receiving hub* gathers those of all sending hubs for eight homes. The sending hub also hands out its row's windows.
Only 16 nodes relay, so the head can choose them. Each stop notes who came last and by how much, and blames the node that it waited for. The head keeps a fading sum of those delays, and the better half of each row takes turns.

A hub carries eight times a relay's bytes, about 175 ns for each link of the round. So large rounds keep the grid.
We first set the limit at 4,096 links a home, by calculation. On the machines, rounds of the scan were just that large. They took 220 ms through hubs and 330 over the grid, and a slow round made the next one large. The limit is now twice that.

**On 16 nodes with cheap requests, hubs lose.** The model was given 0.025 ms for a message, 2 ns a byte, and other work that takes 37% of each core in turns of 1.5 ms. In a scan of 900,000 links a second, a round then took 136, 129 and 130 ms through hubs, and 78, 76 and 100 over the grid.
A hub there carries a quarter of all bytes, and saves little. So fewer than 24 homes use hubs only for very small rounds. The sizes between 16 and 64 were not tried.

Two further effects made the next changes simple. A home now gets all of a round's claims in one request, and all its binds in another. See [held lookups](held-lookups.md) and [summed growths](summed-growths.md).

## What each change gained

The model charges 0.225 ms for each message at each end, 7 ns a byte and about 2.5 µs a link. Speeds differ by 2.5 times, and every node has collections of 6 ms. There are 190 questions a second, each about a link that was just acknowledged.
Watermarks came every 160 ms. Figures are median/p99 in ms, for three seeds. Each row includes those above it.

| Change | A scan at 900,000/s: round | Question | Ordinary traffic at 30,000/s: round | Question |
|---|---|---|---|---|
| Before | 116/260, 121/233, 119/208 | 184/307, 143/297, 138/270 | 33/136, 31/108, 33/137 | 39/131, 41/97, 37/127 |
| Hubs | 103/240, 107/236, 103/214 | 126/283, 116/351, 116/243 | 26/115, 26/87, 27/123 | 37/149, 39/121, 33/140 |
| Held lookups | 103/181, 97/166, 100/195 | 107/192, 95/191, 99/207 | 27/124, 26/111, 27/156 | 22/104, 25/96, 19/137 |
| Pings spread out | 91/171, 83/156, 86/166 | 90/176, 82/159, 84/179 | 26/44, 26/53, 26/44 | 21/48, 24/60, 19/46 |

Hubs alone shortened the median round by only an eighth, and left the p99 where it was. Their larger gain is CPU. A median node took part in 330 requests a second for letters, and now takes part in 67, though rounds are twice as frequent since [watermarks come sooner](gatherers.md).
The model does not charge for encoding, so it shows nothing of the packed letters. A hub passes on 512 letters in each direction, and as records those would have cost it an estimated 3 ms an exchange.

**The pings were found by the timeline.** Every slow round at 30,000/s began just after a full second, and named a node with a slightly higher id than the last. Each node pings three others a second, and all started at the same place in the list.
So three nodes got 64 pings each, and then 64 requests to call back, from all the nodes that nobody had pinged. Each node now starts from its own id.

## The roofline

A round through hubs has 16 hops in sequence: two to the feeders, six for each exchange, and two back. For 60,000 links, at the model's costs and with every node of mean speed:

| Part | ms |
|---|--:|
| 16 hops, at 0.12 ms on the wire and 0.45 ms of CPU | 9 |
| 16 times, the seven further messages that a hub sends or takes, at 0.225 ms | 25 |
| The bytes through the hubs | 10 |
| Reading, claiming and binding 1,000 links on each node | 3 |
| **The sum** | **47** |

The model's median for such a round is 63 ms, which is 1.3 times that. With 1,000 links the sum is about 20 ms, and the model gives 24 to 26.
No design that asks every home twice can be much below 20 ms on these machines: a tree that reaches 64 nodes and hears from them takes about 5 ms, and a round needs four.

## What stands in the way

[A later trace](stops-of-a-letter.md) answers what this section leaves open. In turns on the same machines, hubs beat the grid by 8 to 17%.

**The machines are far from that: a round took 220 to 260 ms,** with 130 to claim, 86 to bind and 41 to feed, while a mean node was 39% idle. Rounds now follow each other at once, so a question took 400/880 ms, against 230/917 before.
Sending to the answer still fell from 648 ms to about 550, because acknowledgements came sooner.

Our wrong guess was that requests were most of a round. A round waits five times for all nodes: feeders, homes, feeders, homes, feeders. Each wait took about 40 ms, which is the worst of 60 machines. Six of them lost 20 to 26% of their time to their hosts.

The model reproduces that if hosts steal 7% of a mean machine and up to 30%, and the wire takes 0.5 ms more. It then gives these figures for the scan.

| Median/p99, ms | Round | Question |
|---|---|---|
| The grid only | 446/813, 272/454, 201/320 | 685/1,377, 458/872, 321/551 |
| Hubs, up to the first limit | 407/563, 275/484, 185/296 | 608/982, 457/793, 297/554 |
| Other replicas feed for the nodes that hold rounds up (first two seeds) | 243/512, 264/522 | 410/823, 398/945 |
| No machine loses over 17% of its time, which replaces one in seven (first two seeds) | 137/238, 116/166 | 217/391, 178/280 |

A later run measured the hosts' pauses by themselves: the worst of 64 machines is 9 ms late on average, and 67 at p99. That explains only about 80 ms of a round, so the model's pauses are too long, and stand for something else as well.
The rest was the queue for the core of one full node, which alone held rounds up for 17% of the time. That run still had the first limit, and its rounds took 270 to 440 ms, mostly over the grid.

In the model, the worst few machines cost more than half of a round, and the way of the letters under a tenth. They must lose their homes, which the controller decides by the time that their hosts steal.
Moving only their windows gained much in one seed and little in the other. It was not kept: a follower may learn of a commit only with the next entry, and the model has no such delay.

**The machines did not confirm that.** In a last run, at `51817bf5`, all rounds went through hubs and 13 nodes had lost their homes. Hosts then stole 12% of a mean machine, against 7% before.
A round still took 270 to 450 ms, with 180 to claim, 110 to bind and 58 to feed. No single node was to blame, and a mean one was 41% idle. So hubs have shown fewer requests there, but no shorter round.
We do not know where that time goes. The next measurement should time each stop of a letter, since a hub's bytes under TLS and the wait for its core are the first suspects.

Two steps are left. A round could be done again without a node that stalls, or switch away from it without a replay.
And the next round could read and send its claims while this one binds, with each home holding them until this one has ended there. We estimate that this takes the time between rounds from five waits to three.

Hubs have 16 hops where the grid has 12. Between distant zones a round is therefore up to a third longer than it was.

## Ideas that were not built

| Idea | Why not |
|---|---|
| Resolving sets after the round, from a cache beside the head | A miss would cost the head itself up to 63 requests. And feeders would no longer learn which labels have met, so every redundant link between old names would reach the builder, again and again. Sets ride with the binds at no further request, and only a set that was joined since it was last seen needs more. |
| One exchange a round, with binds that ride on the next round's claims | It halves the messages. But a question needs the binds, so it would wait for one and a half rounds, and a round would no longer be a unit that can be done again. |
| A home that binds a contested name itself, as a piece of one | It would remove the second bind. With hubs it is possible, since a home sees all claims at once. The workloads above needed no second bind. |
| Relaying on the network's thread | It saves a thread's wake-up of tens of µs on a hop that costs 450. |
