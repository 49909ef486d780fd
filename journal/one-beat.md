# One beat for all batches, and a grid for the small ones

- **Decision:** a gateway that gets enough batches to share messages releases them together, when the time of day is a multiple of 50, 100 or 200 ms. The fuller its core, the longer the period. From 25 nodes on, small batches travel along a row and then a column of a grid.
- **Stands:** yes.
- **Evidence:** variants switched in turns in one cluster, before and after on a quiet machine, and messages counted in the simulation. The grid has not run on separate machines.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --warm-up 25 --duration 20 --rate 900k`, and `ManySensorsTest` with `-Dnodes=64 -Dsensors=625`.

## The problem

Messages and requests took a third of every busy core, whatever they carried. Three timers decided when a batch left its gateway, and none knew of the others:
a release five times a second for the small batches of idle connections, 40 ms of gathering for other small ones, and 5 ms for probes. A batch of 1,000 links always went alone.
So entries, rounds of the controller, rounds of the ring and the questions that follow an acknowledgement came evenly spread, as often as their own limits allowed.

On 64 machines a request costs each end 0.45 ms. With 625 sensors on each gateway, a release had 125 batches for 59 leaders, so sharing saved only about half of the messages.

## The design

- `platform.loop.Beat` is the only timer before a shard. Its periods double, so gateways with different periods still meet. Everything behind it follows the bursts: a busy leader and the controller [linger](fixed-costs.md) for the rest of one.
- `ingest.BatchRouter` holds a batch only if a period brings at least one for each shard. The goal's gateways get 14 large batches a second for 64 shards, so they hold none, however full their cores are.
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

## Options that were not built

| Option | Why not |
|---|---|
| Shards cut their entries by the time of day too | A gateway that is 25 ms late, as one with a full core often is, would wait a whole further period. |
| Hold every batch once the core is full | On 64 nodes that adds up to 200 ms to each wait, and no two batches would meet. |
| Send a late batch again, straight to its shard, in place of tickets | In an overload every batch is late, so each would be queued twice and charged twice to its token. |
| Choose the shard by the gateway | A retry at another gateway must meet its first try. |
