# Admitting requests at the gateway

- **Decision:** the gateway counts bytes as they arrive, and lets a sender hold a multiple of the memory that it leaves free.
- **Stands:** for memory and slow clients. [A simpler design](overload.md) replaced the sharing of the parser's time.
- **Evidence:** rivals measured, and some only calculated.
- **Repeat it:** no command repeats the figures. `AdmissionControlTest` checks the behaviour.

## The problem

A 1 GB node has 80 MiB for all request bodies and the batches made of them, and one core. A single
batch may need 64 MiB of that, thousands of sensors each need 2 KB, and one flooding producer must
not starve the others. Nobody knows in advance how many senders there are.

## Sharing the room

Equal fixed shares would shut out the largest batch. Reserving the declared length would let a
client hold the room by promising a body and never sending it. Neither was built. Instead bytes are
counted as they arrive, and a sender may hold a multiple of what it leaves free (`FairShareLimiter`). The
same rule shared one second of the parser's time, until [a simpler design](overload.md) made memory the only bound.

| Multiple | A lone sender gets | Two floods of 1 MiB requests settle at |
|---|---|---|
| Always 8 | 71 MiB | 45 and 30 MiB, in favour of the earlier one |
| Always 2 (worked out, not run) | 53 MiB: too little for the largest batch | |
| **8 while the others hold under a sixteenth, else 2** | 71 MiB | within a quarter of each other |

The first guess was that any multiple converges to equal shares. With requests that are large
beside the free room it stops short, and `AdmissionControlTest` caught that before it was committed.

The parser lets go of each piece of the raw body as it reads it, and packed chunks move into that
room. Otherwise 16 MiB raw and 60 MB packed would not fit in 71 MiB.

## Slow clients

A fixed minimum rate lets a client send 15 MB at once and then hold it with a trickle. So in every
five seconds a body must grow by a sixteenth of what it holds (`MinimumUploadRate`). Patience is counted in ticks
of the event loop, so that a node that was paused does not refuse its clients as slow. The
first version still did (`f7803cc`): its timer ran at a fixed rate, and the ticks missed in a cold start came in a
burst. It also refused with 408, which the contract does not tell clients to send again; now it is 429 (`c854d27`).

Heads are not in the budget, yet an unfinished one pins a read buffer in direct memory. At most 128
connections may have a head that is unfinished, or long and waiting for its body.

## Measured

The gateway alone, pinned to one core with a 1 GB node's heap, in front of a fake cluster that
acknowledges after 50 ms. Loopback, on a busy shared machine, one or two runs of 6 to 10 s each. The
JIT compiler still took a fifth to a third of the core, so these are guides and not results.

| Load | Outcome |
|---|---|
| Bodies of 120 KB (1,224 links), flat out | 480 and 670 a second. In the second run each took 0.21 ms on the event loop and 0.75 ms in the parser |
| 5,000 connections, 2,500 bodies of 2 KB a second | All saved, p99 104 and 126 ms. Each took 0.10 ms on the event loop and 0.05 ms in the parser |
| An idle connection | 3.9 KB of heap |
| One producer floods on 1,500 connections; 50 others send 120 KB twice a second | The flood got 429 for 83% and 87% of its tries. The others were never refused; their p50 was 0.6 and 0.8 s, p99 1.8 and 2.1 s |
| One producer sends 16 MiB on 20 connections; the same 50 others | The others were never refused; p99 1.1 s |
| 64 MiB of random names, compressed with zstd | Saved in 1.5 s |

The process never held more than 451 MB.

## What is still weak

- Refusing a flood is not free. Its bodies must be read to keep its connections, and that took about
  a third of the core above.
- A sender is its producer's name, so a client that invents names gets a share for each, though only
  within [its token's](tokens.md).

## Taking turns was not enough

With the ring slowed to 22,000 links a second and eight producers flooding, a quiet one got as many 429s
a batch as they did (2.75 against 3.33, and 3.69 against 3.32). A round of turns took two seconds, a batch
waits one, and each retry joined at the back. Newcomers now go first (`RoundRobin`, `6b90990`), as new flows do in FQ-CoDel.

That still left the case of few, large batches. On a starved machine, one flood batch of 100,000 links
used up a shard's credit for seconds, and 13 of the 14 refusals that a producer of single links got were for
that. Small batches may now overdraw the credit (`SmallBatchAllowance`, `8b78a9d`), by a sixteenth of what has gone in.

## A storm of reconnections

The limit on connections was kept by the event loop, but Vert.x accepts sockets on another thread. When
16,000 clients called one busy node of 1 GB, each calling again as soon as it was hung up on, that
thread ran ahead until the process had used all its 20,000 descriptors. The next look at the disk
failed, and the node stopped. `gateway.admission.BoundedAcceptChannel` now counts sockets where they are accepted, and leaves
callers in the kernel's queue while there are too many (`f9cf2f4`).

## Parsing in vain

The shards decide whether there is room, and they see a batch only once it is parsed. On 64 machines behind a slow
ring, a gateway parsed 24 batches that were refused for each one that was taken. That was a fifth of every core,
the head's too, so the overload made itself worse.

| Option | Verdict |
|---|---|
| Refuse at random before parsing, in proportion to recent refusals | Not built: it would turn a quiet producer away as often as a flood |
| Refuse only senders that were lately refused | Not built: with 40,000 senders who retry at another node, it would seldom know one |
| **A window on parsed bodies, which each refusal narrows** (`gateway.admission.AdaptiveIngestWindow`), `08d9d49` | 2 refusals for each batch taken, on the same machines. The rest wait unparsed, in the fair queue. |

Its first version set the window to what was under way at a refusal. Refusals come last, a second after the batches
that were taken, so a unit test saw it collapse to its minimum while the shards had room for twice that. That version
was never committed.
