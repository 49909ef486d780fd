# Forty thousand small senders: not solved

## The problem

Sixteen nodes should take 900,000 links/s from 40,000 connections, each sending a small batch every second. That is
2,500 requests a second for each core, or 400 µs a request. On separate machines they took 158,000 links/s, from a
cold start, with every core full and about half of each lost to the machines' tunnels and neighbours (`0668fa4`).

## Where the time goes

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

No method has more than 6%. A batch is one message to its shard and one back, one piece of a log entry, and one chunk,
whatever its size, and it crosses four threads on its way there.

## What to try

Neither has been built.

- **Gather batches at the gateway,** one message for each shard and log entry. The shard writes only every 60 ms, so
  little time would be lost; on 16 nodes about nine batches would share a message. It aims at the second row.
- **Pack the batches of one entry into one chunk** at the leader. That would spare three copies their work for each
  piece, and the repacking later, at the price of unpacking once.
