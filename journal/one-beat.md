# One beat for all batches, and a grid for the small ones

- **Decision:** a gateway that gets enough batches to share messages releases them together, when the time of day is a multiple of 50, 100 or 200 ms. The fuller its core, the longer the period. Questions share a read of the controller for up to 50 ms. From 25 nodes on, small batches travel along a row and then a column of a grid.
- **Stands:** yes.
- **Evidence:** variants switched in turns in one cluster on a busy machine, and messages counted in the simulation. The grid has not run on separate machines.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --warm-up 25 --duration 20 --rate 900k`, and `ManySensorsTest` with `-Dnodes=64 -Dsensors=625`.

## The problem

Messages and requests took a third of every busy core, whatever they carried. Three timers decided when a batch left its gateway, and none knew of the others:
a release five times a second for the small batches of idle connections, 40 ms of gathering for other small ones, and 5 ms for probes. A batch of 1,000 links always went alone.
So entries, rounds of the controller, rounds of the ring and the questions that follow an acknowledgement came evenly spread, as often as their own limits allowed.

On 64 machines a request costs each end 0.45 ms. With 625 sensors on each gateway, a release had 125 batches for 59 leaders, so sharing saved only about half of the messages.

## The design

- `platform.loop.Beat` is the only timer before a shard. Its periods double, so gateways with different periods still meet. Everything behind it follows the bursts: a busy leader and the controller [linger](fixed-costs.md) for the rest of one.
- `ingest.BatchRouter` holds a batch only if a period brings at least one for each shard. The goal's gateways get 14 large batches a second for 64 shards, so they hold none, however full their cores are. Below half a core only small batches wait, since a sender with few batches under way would be slowed.
- `BatchCoalescer` has no timer of its own any more. What one turn of the loop gives it for one node is one message, now with batches of up to 32 KiB.
- A reply to such a message used to wait for its last batch. With larger batches and several shards in it, one shard without credit or a leader would have held all. So after 300 ms `SharedSaves` replies with what it has, and the gateway asks for the rest by a ticket.
- `RelayGrid` sends a small batch to the node in the gateway's row and the shard's column, which waits 15 ms for the rest of the row. Only the first try of a batch with a producer goes that way, so a relay that fails costs a retry and nothing else.

## The period

Three pinned nodes took desk traffic at 300,000 links a second, with 60 analysts, on a busy machine. Each variant had four turns of 6 s. The CPU leaves out the index, the directory and the compilers. No answer was wrong.

| Variant | ns a link | Change | Rounds of the controller a second |
|---|---|--:|--:|
| No beat | 4,951; 5,637; 5,514; 4,615 | | 12.6 |
| 100 ms, with entries and rounds 60 ms apart | 4,452; 4,954; 4,930; 4,509 | −9% | 10.9 |
| **200 ms, with entries and rounds 140 ms apart while the core is full** | 3,863; 4,787; 4,393; 4,486 | **−15%** | 6.7 |
| 200 ms, with them 60 ms apart | 4,230; 4,318; 4,513; 4,504 | −15% | 8.5 |
| The same, lingering 45 ms and not 25 | 4,782; 4,664; 4,339; 4,210 | −13% | 8.2 |

At 200 ms Ratis's threads halved, the main loop lost a third, and the network's thread only a ninth. Most of its calls serve questions.

## Questions

The head read the controller every 8 ms, or 25 on a full core, and each read brought its own lookups and ring message. A later run like the first had 200,000 links a second, about 300 questions, and turns of 5 s.
Its threads [preempted](waking-at-once.md). The waits are the means of each turn.

| Variant | ns a link | Change | An acknowledgement, ms | A question, ms |
|---|---|--:|---|---|
| No beat | 7,368; 6,752; 6,858; 6,731; 7,261 | | 197, 180, 180, 155, 124 | 28, 22, 23, 20, 16 |
| Batches every 200 ms | 6,350; 6,066; 5,778; 5,795 | −14% | 200, 173, 179, 185 | 19, 16, 21, 19 |
| **Those, and reads every 50 ms** | 5,212; 4,806; 4,399; 4,603 | **−32%** | 176, 172, 181, 172 | 33, 32, 34, 34 |
| Those, and reads every 100 ms | 4,854; 4,390; 4,336; 4,241 | −36% | 175, 173, 170, 172 | 54, 55, 55, 63 |

We expected the beat to add its mean of 100 ms to each acknowledgement. It added about nothing, because the waits for an entry and for the controller, which a full core had already lengthened, now coincide with it.

So reads are 50 ms apart once the head's core is half full and questions share them. The variants forced these periods, and the product reaches them only as a core fills, so it saves less on a node with room.
Otherwise reads are an eighth of a round apart. On 64 machines rounds took 250 ms, and the head made 124 reads a second, which cost the controller 240 requests more. The rule allows about 32, and adds 12 ms to the mean question. That is calculated, not measured.

## The grid

Sixty-four simulated nodes had 625 sensors each, and each end of a request paid 0.45 ms. Every link was counted once.

| | Messages that a node sends a second | Their share of its core, at both ends | Median wait, ms | p99 |
|---|--:|--:|--:|--:|
| Straight to the leaders | 268 | 24% | 332 | 772 |
| **Through the grid** | 90 | 8% | 219 | 328 |

The roofline of two hops is 70 messages. The rest probably follow a row's late messages, which miss the relay's 15 ms.

## What gained nothing, and what stays

- **Entries every 20 ms and not 60** took 64 simulated nodes from a median of 48 ms and a p99 of 103 to 43 and 91. The wait only moves, since a leader has one report under way. It was not kept.
- **At full speed** three nodes took 1.06 to 1.11 million links a second with the beat, and 0.90 to 1.10 without. The generator had one core, and may have been the limit.
- **Admission keeps its classes.** `AdaptiveIngestWindow`, `RetryReserve`, `SmallBatchAllowance` and `RefusedBatchTable` each end [a measured unfairness](overload.md) that a budget, a queue and a credit alone leave.
- **A call still costs about 200 µs,** against 65 for its system calls. The kernel has 30% of the network's thread and decoding 30%, nearly half of it in the reflective call of a record's constructor. All encoding and decoding is 9% of a node's foreground work.
  A codec of our own would save about half of that, and be a second definition of every message. Sending fewer gained more.
- **A request of one link costs about 400 µs** on three busy nodes after 80 s, against 355 in 0.3.1 on the same cores at the same time. HTTP takes 105 of them, of which a quarter is the kernel's, and no method stands out. Over half is the fixed cost of an idle node and of five beats.
  The rise is preemption, and a second round of the controller in each beat: with only three shards, no round may get the three reports that make it linger. Fewer streams and one digest for each thread were too little to measure. The target of 150 µs needs a path that leaves out Vert.x.
- **An idle node** takes 5.9% of a core. Half is for 17 requests a second, mostly heartbeats, on which quick failover rests. Their code is too seldom run to be compiled well.
- **A cold start** gained nothing from `-XX:+AOTCompileEagerly` when the load came at once, as it does after a restart. Three cold nodes at 250,000 links a second had a p99 of 13.1, 4.7 and 6.2 s without it, and 4.8, 5.6 and 17.8 with it. It more than doubles the quick compiler's work.
  On 64 cold machines, one node's network thread waited 0.7 s of each second for its core, beside the boosted HTTP thread and the host's steal, and the node was taken for silent. Giving that thread the same boost changed nothing on three warm nodes, and has not been tried cold.

## Options that were not built

| Option | Why not |
|---|---|
| Shards cut their entries by the time of day too | A gateway that is 25 ms late, as one with a full core often is, would wait a whole further period. |
| Hold every batch once the core is full | On 64 nodes that adds up to 200 ms to each wait, and no two batches would meet. |
| Send a late batch again, straight to its shard, in place of tickets | In an overload every batch is late, so each would be queued twice and charged twice to its token. |
| Choose the shard by the gateway | A retry at another gateway must meet its first try. |
