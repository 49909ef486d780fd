# Overload: one deadline, one queue, and refusals that come late

- **Decision:** a batch has one deadline, waits in one fair queue at the gateway and for credit at its shard, and gets 429 no sooner than 1.5 s after it began.
- **Stands:** yes. Since then, [the longest waiter goes first](longest-waiter.md).
- **Evidence:** rivals measured, and before and after, on three pinned nodes.
- **Repeat it:** `bin/bench --nodes 3 --pin 0 --insist --workload office --rate 2800k --warm-up 40 --duration 25`. Add `--connections 450` for the best rate. For tiny batches use `--workload swarm --rate 700k`, and `--connections 3000`.

## The design

1. **One deadline.** A request must be answered 4.5 s after its last byte (`gateway.request.RequestDeadline`). The time that is left travels
   with the batch to its shard. No other step has a time limit of its own.
2. **One bound at the gateway: memory.** Bodies and the batches made of them share it fairly (`gateway.admission.AdmissionControl`).
3. **One fair queue** before the parser (`gateway.pipeline.IngestPipeline`). Tokens take turns, and within a token its producers do. A body that has
   waited a third of its time is refused unparsed, so whatever is parsed has time left to be saved.
4. **Credits at the shard.** `controller.IngestCredits` gives each shard credit for as many links as keep the ring about a second behind.
   Batches wait for it, again in turns (`shard.write.AppendQueue`), and get 429 once only 0.6 s is left for the log and a watermark.
5. **A late refusal.** A batch that is refused for lack of room is told so no sooner than 1.5 s after it began. Its body is
   discarded meanwhile, so the wait costs a timer and no memory.

Three more mechanisms stay, because each was measured to pay:

| Mechanism | What it does | Without it |
|---|---|---|
| `gateway.admission.AdaptiveIngestWindow` | While shards refuse batches, it limits the bodies that are parsed ahead. Bodies under 32 KiB pass. | [24 batches were parsed in vain](admission.md#parsing-in-vain) for each one taken, against 2 |
| `shard.write.SmallBatchAllowance` | A small batch may overdraw the shard's credit | [13 of a quiet producer's 14 refusals](admission.md#taking-turns-was-not-enough) |
| `shard.protocol.BatchCoalescer`, `shard.state.MergedBatches` | Small batches share a message and a chunk | [A quarter more CPU](swarm.md#options) for each tiny batch |

The design removed the parser's speed estimate and the second fair share that rested on it (`ParseQueue`). It also removed six
fixed time limits: 1 s and 1.5 s at the parser, 3.5 s in the router, and 2.5 s, 4 s and 5 s at the shard. They did not add up. A batch
that had waited 1.5 s for the parser still got 3.5 s from the router, although the gateway gave up on it at 4.5 s.

## The problem

Offered more than they could take, three nodes refused about 100,000 large batches in 25 s while they saved about 10,000. A refusal was
sent at once, the sender came back within 0.4 s, and the node had to read its 100 KB again to keep the connection. So
the overload grew with the number of refusals, and the refusals with the overload.

## Results

Three pinned nodes were offered three to five times what they could take. Four clusters ran side by side, and the four cases took
turns on the sets of cores. *Best* is the rate with few enough connections that next to nothing is refused. *Before* is `65e55d7`, and *after* the
commit that follows it. Every answer was checked, and none was wrong.

| Thousands of links a second | Best | Overloaded | Share of the means | Replies over 5 s, overloaded |
|---|---|---|--:|---|
| Batches of about 1,000 links, before | 412, 524, 696, 565 | 294, 366, 424, 419 | 68% | 0, 0, 111, 67 |
| The same, after | 562, 663, 691, 647 | 509, 559, 644, 534 | **88%** | 0, 0, 0, 0 |
| Batches of about 20 links, before | 184, 167 | 188, 189 | 107% | 0, 0 |
| The same, after | 198, 224 | 175, 188 | **86%** | 0, **803** |

**The target of 90% is missed narrowly for both.** Waiting requests outlive young collections: an overloaded node spent 4 to 6 s of a run
in its collector, against 2 to 4 s at the best rate. Large batches also pay for reading 10,000 to 15,000 bodies that are then refused (before: 61,000 to 113,000).
Tiny batches gained nothing. Hardly any is refused, since 8,000 waiting requests fit in memory, and two runs cannot tell the two designs apart.
The 803 late replies came in the one run during which the host withheld 79 s of CPU from the machine (the others: 3 to 14 s). We did not show that this was the cause.

While overloaded, the longest time without a fresh answer was 1.7 s. A quiet producer waited at most 1.8 s among large batches (before: 3.6 s) and 2.6 s
among tiny ones (before: 2.3 s). The generator keeps at most 20 s of backlog, and that was saved within 24 s of the load's end in every run.

## Options

Four clusters ran side by side on one 32-core machine, on the ring of `6e3d8f0`. Each figure is one run, in links a second. The four
sets of cores differed in speed, so only the counts of refusals and large differences mean anything.

| Large batches | Rate | 429s in 25 s | A quiet producer's longest wait |
|---|--:|--:|--:|
| Refuse at once, queue of 16 MiB | 815,000 | 118,967 | 2.3 s |
| Refuse after 1.5 s, queue of 6 MiB | 1,063,000 | 27,826 | 0.7 s |
| Refuse after 1.5 s, queue of 16 MiB | 1,087,000 | 24,078 | 1.7 s |
| **Refuse after 1.5 s, queue bounded only by the gateway's memory** | 1,394,000 | 9,532 | 2.3 s |

With tiny batches the same options lay within 10% of each other (272,000 to 301,000), and a delay of 3 s was no better than one
of 1.5 s for large ones. Behind a ring that was the bottleneck (`scan`), the rate was 1,186,000 with `AdaptiveIngestWindow` and 985,000 without.

Two replacements for `AdaptiveIngestWindow` were only reasoned about. A fixed window is too wide for 64 gateways or too narrow for one busy
gateway. A window of what was acknowledged in the last second collapses whenever an acknowledgement takes longer than that, as it does on a cold cluster.

## Wrong guesses

- That waiting bodies cost throughput by making garbage collection dearer, so that the queue had to be short. The long queue did
  double the time in collections, from 3 or 4 s to 7 s of a run, but it refused less and was no slower. It needs no bound of its own.
- That tiny batches made one node collapse. In the first runs one node was saturated and two were half idle. The load generator had set
  two cold nodes aside as silent, and moved all their connections to the third for good. `--insist` prevents that.

## Limits

- A client that keeps to `Retry-After` now waits 2.5 s after a refused try began, and not 1 s.
- The late refusal slows only a sender that waits for its reply. One that opens a new connection for every try is limited only by the number of connections.
- Turns favour a quiet producer over a flood, but not over 40,000 other quiet producers. Among those it waits as long as they do.
