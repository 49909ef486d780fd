# The fixed costs of small requests and of an idle node

- **Decision:** all gateways release the small batches of idle connections at the same moments, five times a second. Busy leaders linger for the rest of a burst, and busy rounds are 60 ms apart.
- **Stands:** yes, as part of [one beat for all batches](one-beat.md). It halves the cost of small requests, and doubles their wait. Every target below is still missed.
- **Evidence:** profiles, and before and after, on a very busy machine. The later version also had other work in it, on the index and the forest.
- **Repeat it:** start five nodes with `local start --pin`, open 625 connections to each, send one link a second on each, and read every thread's `schedstat` in `/proc` after 80 s.

Shares are of one node's core, and leave out the JIT compiler, which took another 2 to 6% under small requests.

## The problem, and the roofline

| Load | Roofline | Target | Before | After |
|---|---|--:|--:|--:|
| 625 requests of one link a second | 2%: the kernel takes about 30 µs for a wake-up, a read and a write | 15% | 43; 43% | 21% |
| The same with TLS | | | 48% | 24% |
| An idle node of five | 1%: about 50 messages a second, and 150 wake-ups of 50 µs | 2% | 6.1% | 5.8% |
| The active controller of 32 idle nodes | 2%: 128 heartbeats a second more | 10% | not measured | 19% |
| `Desk` at 300,000/s, all before the forest, a link | 1 µs: 0.5 to parse and pack, and the rest to copy and sync | 2 µs in all | 5.2; 5.7 µs | 4.6; 5.4 µs |
| The same with TLS | | | 5.8 µs | 6.2 µs |

The rows for `Desk` include the whole network thread, which also carries the forest's lookups. Their differences are within this machine's noise, though context switches fell by 15 to 19%. `Scan` was not measured.

Under small requests a node switched threads 4,500 times a second, and no method stood out. HTTP and parsing took 9 of the 43 points. Most of the rest went with events, however few links they carried:
38 rounds a second, 16 entries of each shard, and 25 messages from each gateway to each shard. Each of those three timers ran by itself. So slowing them all would have added three waits.

## The design

- `DeferralPolicy` lets a batch wait if it has at most 16 KiB, its connection was idle for 200 ms before it, and the gateway gets 50 such batches a second. A sender that sends as soon as it has a reply is never held, for that would lower its rate.
- `PeriodicRelease` sends those batches on when the time of day is a multiple of 200 ms. Clocks that differ cost entries, and nothing else.
- `AppendPacer` has a shard or the controller wait 25 ms after the first request of a burst, if a recent entry served many. One entry of each shard and one round then serve all gateways. In 100 s there were 691 watermarks instead of 3,296.

The median wait for an acknowledgement rose from 85–97 to 190–220 ms, and the p99 from 140–170 to 300–390 ms. Other senders of a busy cluster should wait about 17 ms longer for a round, on average; that was not timed.
Beside a stream of large batches, entries and rounds come every 60 ms anyway, so the gain will be smaller.

## What each change gained

| Change | Gain | Kept |
|---|---|---|
| The release and the pacing, with one call of the parser for 25 ms of batches | 43 to 21.5%, and 4,500 to 1,400 switches a second. The next three rows are part of that. | Yes |
| No monitor of JVM pauses in each of Ratis's servers | 0.25 points, also when idle | Yes |
| An entry goes to Ratis's division without passing through another thread | 60 switches a second. The CPU only moved to the calling thread. | Yes |
| Small frames in one buffer, and names and readers worked out once for each type | Too small to measure | Yes |
| The event loop sleeps 15 ms while it has only batches that wait anyway | That thread went from 7.3, 6.5 and 6.7 to 5.0, 4.7 and 5.1%, switched in turns on one cluster. A first other request may wait those 15 ms. | Yes |
| A node's calls to itself time out by the network's tick | 0.3 points and 90 switches a second under `Desk` | Yes |
| The controller counts each node's partitions once for a check of their balance | The counting was 8% of the busiest of 32 nodes. Not timed again. | Yes |
| `SCHED_BATCH` for all threads, so that a woken one does not preempt its waker | 43, 40 and 40 to 37, 38 and 37% before the other changes, and 1 to 2 points after them | No. Each step of a question could wait out another thread's time slice. |

We also considered locking the timers to the controller's replies, without a time of day. On paper, one late gateway then keeps a second entry in every period for good. It was not built.

## Parsing

The end of a JSON record is now found eight bytes at a time, and IPv4 addresses, ports and dates are checked without a library or a pattern. These are medians of three runs of `FormatBenchmark`, in thousands of links for a second of the thread's CPU. Single runs differed by up to a half, so only the direction counts.

| | Links | With RFC 3339 and tags | Zeek JSON | Zeek TSV | Suricata | OCSF | ECS | CSV | Edges |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 1,662 | 1,308 | 201 | 488 | 191 | 187 | 187 | 529 | 653 |
| After | 1,835 | 1,136 | 244 | 497 | 270 | 228 | 196 | 544 | 868 |

## Wrong guesses

- That syncs would lead. They were 3% of the profile, and garbage collection 1%.
- That fewer rounds would halve the network thread under `Desk`. Its wake-ups fell only from 1,100 to 900 a second. We did not count its messages by kind.

## Next

- An idle node wakes 420 times a second. Raft's and the controller's heartbeats take about half of its CPU, and polling by the directory, the ring and the upkeep loop a quarter. Those loops could report when something changes.
- The controller could answer all heartbeats at one tick, and a heartbeat could leave out the lists that have not changed. Decoding them is 8% of the busiest node, and replying 15%.
- Jackson's tokenizer is now about half the cost of a log's record. A fast path like that for links would skip the fields that no format reads.
