# The cost of a link on a busy core

- **Decision:** The JVM optimises only what is hot now. A node that is confined to one core lets its threads take longer turns, and writes fewer entries while that core is full. Bodies reuse their memory.
- **Stands:** yes, except that [only background threads still take longer turns](waking-at-once.md), and [only large clusters hold back the compiler](compiler-and-caches.md). The targets for CPU, for the cold p99, for small requests and for an idle node are still missed.
- **Evidence:** Profiles, and variants side by side on a 32-core machine whose host had other tenants. No answer was wrong.
- **Repeat it:** An outside load generator made these figures. `bin/bench --nodes 8 --pin 0 --rate 900k` is similar.

## The problem, and the roofline

A link of desk traffic needs about 1.3 µs: to be parsed, packed, copied three times and fed. A cold node spent 11.
On three full nodes, 40 to 60 s after the start, the compilers had 25% of the samples, messages 12, Ratis 11, HTTP 10, the feed 9, parsing 7 and collections 6. Kernel code was 18% of all.
A call between nodes cost 200 to 340 µs, where its system calls need about 30. It passes six wake-ups, and no method in it stands out.

Nodes do load the trained cache: 11,575 classes came from it, and under 100 from jars. But 1,200 more were made for method handles.
With the cache, the JVM optimises whatever the training run did after only 2,048 calls, even an XML parser that only the start uses. The usual thresholds do not govern that.

## What each change gains

Three cold nodes of one core got 14 million links at 340,000 a second, with the staged forest. The host grew quieter from run to run, so compare within a column of one table.

| | CPU, µs a link | p99, s | Kept |
|---|---|---|---|
| Before, at `a57601c9` | 12.4, 12.5, 10.8 | 27, 25, 16 | |
| The small changes below | 11.4, 10.8, 10.2 | 27, 20, 15 | Yes |
| Those, and optimising after 32,768 calls (*late*) | 10.9, 11.4, 9.0 | 27, 21, 10 | Yes |
| Late, with less unrolling and no vectors | 11.2, 11.2, 9.1 | 25, 19, 13 | No |
| Late, with `SCHED_BATCH` | 10.4, 10.0, 8.9 | 27, 15, 10 | On one core |
| Late, with the optimising compiler at niceness 7 | 10.5, 11.8, 9.3 | 23, 19, 8 | On one core |

| | CPU, µs a link | p99, s | Kept |
|---|---|---|---|
| Late | 11.0, 9.3, 8.9 | 20, 10, 10 | |
| With entries and rounds every 140 ms, and the head's reads every 25 | 9.2, 9.1, 8.2 | 10, 11, 9 | While the one core is 75% full |
| With `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 10.6, 10.5, 9.8 | 18, 17, 16 | No |
| With reflection through native calls | 11.4, 9.3, 8.7 | 19, 8, 9 | No |
| With `Tier0ProfileDelayFactor=5` | 10.0, 10.1, 8.8 | 17, 16, 9 | No |
| All that was kept, and less unrolling | 9.3, 8.5, 8.0 | 11, 8, 5 | |

The small changes were timed only together. They took collections from 6.3 to 1.9 s in the quietest run.

- A body goes from the socket's pooled buffer into reused blocks (`SpareBlocks`), and a refused one is not copied at all.
- The growth of compiled code no longer causes full collections.
- Frames share a write, and questions share a lookup.
- Netty's pipeline is not inlined into its read loop, which had taken a tenth of the optimising compiler's time.

Longer turns and rounds make each request wait longer, so a node with several cores does without them. So does one that is limited only by a quota.

## Eight nodes, with homes

They started cold, and got 27 million links at 900,000 a second. Both versions have the small changes.

| | `ea7b03c9` | `63ad8bfe` | Target |
|---|---|---|---|
| Median send-to-answer, s | 7.7, 6.8, 8.3 | 0.59, 0.43, 0.41 | |
| Its p99, s | 10.2, 9.8, 10.7 | 5.8, 4.6, 3.7 | 2 |
| CPU, µs a link | 11.2, 10.5, 11.3 | 8.8, 8.8, 8.5 | 2, when warm |
| The optimising compiler, s | 94, 88, 91 | 45, 44, 43 | |

Three cold nodes that shared 24 cores took 3.06, 3.01 and 3.11 million links a second, with a p99 of 2.3 s. Three of one core have taken [565,000 at best](longest-waiter.md), in another version and run.

## Other figures

These are single runs of three pinned nodes on a very busy machine.

625 requests of one link a second take 21% of a core, and an idle node 5%, both without the compilers. That is [about as before](fixed-costs.md).

| A million records through one `send`, third pass | Links | Zeek | ECS |
|---|--:|--:|--:|
| The nodes' CPU, s | 4.9 | 13.7 | 14.1 |
| The same with TLS | 7.8 | 19.2 | 16.1 |
| Of that, parsing | 0.7 | 4.6 | 5.2 |
| The CPU of `send` itself, without TLS | 5.7 | 12.1 | 11.6 |

`send` spent over a third of that on taking its input apart byte by byte. Copying the inside of a record at once took Zeek from 8.9, 9.3 and 10.1 s to 6.6, 8.0 and 8.2, run in turns.
Its rate stayed at 135,000 records a second, which is 3.5 MB for each round. So what it may have under way is probably the limit.

## Wrong guesses

- That the trap limits would help, as [an earlier trial](starting-warm.md) suggested. Only 67 of 2,450 compilations ended in a trap.
- That Vert.x ignores a buffer which has been read. It delivers some again, so an intercepted piece is now withheld from it.

## Next

- Warm rates, scans and the rate in an overload were not measured again. Late optimising must slow the code for each message for some minutes.
- Retries of refused bodies double the HTTP thread's time while a cold cluster is behind, and take that from the parser.
- The quick compiler still takes nearly 4 s of each node, for 10,000 methods.
- An idle node needs groups that stop their heartbeats. Its profile is flat.
