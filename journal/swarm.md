# Forty thousand small senders

- **Decision:** small batches share a message to their shard, and a chunk in its log.
- **Stands:** yes.
- **Evidence:** rivals measured.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --workload swarm --connections 18000 --insist --rate 450k`.

## The problem

Sixteen nodes should take 900,000 links/s from 40,000 connections, each sending a small batch every second. That is
2,500 requests a second for each core, or 400 µs a request. On separate machines they took 158,000 links/s, from a
cold start, with every core full and about half of each lost to the machines' tunnels and neighbours (`0668fa4`).

## Where the time went

Three pinned nodes, 4,000 connections and batches of 16, at `4f77eb8`, on a machine that was busy with other work. They
held the 1,330 requests a second each, at 680 µs a request. One run, profiled for 15 s after the first minute:

| Share | Threads |
|--:|---|
| 24% | Ratis, and applying entries to three copies |
| 24% | The hop to the shard: the main loop and the connections between nodes |
| 19% | HTTP; a quarter of that is writing the reply |
| 12% | The compiler |
| 8% | Parsing and packing |
| 4% | Repacking small chunks |
| 6% | Feeding, and the ring |

No method had more than 6%. A batch was one message to its shard and one back, one piece of a log entry, and one chunk,
whatever its size. In a later profile, at the full rate, repacking took 13%: each of three copies did it for itself.

## Options

Eight pinned nodes, each with its share of the target: 450,000 links/s in batches of 22, on 18,000 connections. The
designs ran two at a time, in turn. All held the rate, with every answer checked.

| | CPU, µs a request | p99, ms | Bytes between nodes, a link |
|---|---|---|--:|
| As it was, `952a8b2` | 348, 351, 341 | 1,418, 872, 883 | 90 |
| **Small batches share a message** (`shard.protocol.BatchCoalescer`, `c8a3ec3`) | 321, 306, 304 | 807, 639, 684 | 90 |
| **And the leader packs them into one chunk** (`shard.state.MergedBatches`, `4ecfea9`) | 280, 274, 248 | 828, 578, 382 | 97 |
| And the kernel does not let a waking thread preempt another (`chrt -b 0`) | 238, beside the 248 | 476, beside the 382 | 97 |

The last two rows are `f418c88`, and the second is that with medleys switched off. The first two designs were kept, and
together save a fifth. The third needs no code, but 4% in one run does not pay for a slower reply.

Sixteen pinned nodes then held 900,000 links/s on 40,000 connections, with p99 1.1 s. Sixteen separate machines, whose
processes get about 40% of a core, hold 400,000 (`e76ea17`).

## What it costs

- A small batch that follows another within 40 ms waits for the rest of that time. Its reply waits for all who shared
  its message, so beside a flood a quiet producer may hear up to 2.5 s later.
- Chunks under 2 KiB are no longer compressed, since the leader unpacks them at once. That is the 7 bytes.
- A log entry has a second shape, and nodes of the protocol before cannot join.

## What failed

- **Retries undid the medley.** One batch in 128 races with a copy of itself, so nearly every medley had one, and all
  three copies packed it again without it. The leader now leaves retries out; the copies still check. The first
  version was never committed.
- **A bound became a ceiling.** An entry's size counted each small batch generously, which allowed 310 of them. With an entry every
  100 ms or so on a busy log, that is by reckoning just about the rate needed (`5051f1d`).
- **A race that could have lost a batch** was in `f418c88`, and passed every test and check. The later pieces of a large
  batch were sent from the network's thread, and a small last one then entered a carpool that only the loop may touch.
  It might have been given another batch's reply. It was found by rereading; the simulation has only one thread.
  `ddaf7fe` cures it.
- **The first comparisons showed nothing,** because [the generator ran on the other cluster's cores](measuring.md).
- **Overload can feed itself.** On the separate machines, offered 900,000 a second they took 694,000, but offered 600,000
  they took 471,000, and one batch waited 113 s. One run on a slower local machine collapsed likewise, with a node
  spending 30% of its core on garbage. Batches that wait make collections dearer, but that was not shown to be the cause.
