# Where the directory's time goes, and what we tried

- **Decision:** a lookup reads only the records near its label, a shard resolves twice as many labels for one request, the ring's thread has precedence, and reads of the controller are confirmed every 10 ms.
- **Stands:** in part: [the priorities and the reads have changed since](busiest-node.md). A scan that is sent as fast as it is taken gained a fifth. But [offered 900,000 links a second](performance-0.2.md), eight nodes took no more than before.
- **Evidence:** rivals measured, on noisy machines. Most differences are not much larger than the noise.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --workload scan --rate 0`, and `bin/bench flood --help`.

## The problem

[The first version of the directory](directory.md#the-first-measurements) missed four targets: a scan of 900,000 links a second on eight nodes, `Sprawl` through its cut,
and on 64 machines both the time of a question and the speed of a cut. We had only the CPU time of each thread.

## The profile

These are shares of all CPU on eight pinned nodes, from async-profiler. `Scan` ran at 900,000 links a second, and `Sprawl` at 300,000 with 32 MiB for the forest.

| Work | `Scan`, seconds 15 to 90 | `Sprawl`, seconds 45 to 105 |
|---|--:|--:|
| Reading links and resolving their labels (`feed`) | 18% | 39% |
| of which reading records from the page cache | 5% | 16% |
| of which Bloom filters | 3% | 3% |
| The JIT compilers | 17% | 11% |
| The network between nodes (`peers`) | 14% | 14% |
| Copying and merging runs (`directory`) | 10% | 1% |
| The stages (`ring`) | 10% | 2% |
| The index of links | 7% | 7% |
| Parsing, HTTP, Raft and the rest | 24% | 26% |

No single part is large. A new entity costs about 220 bytes that are sent, checksummed, synced and merged, and 0.1 did none of that.

**The cores were only 65 to 87% busy while ingest was throttled.** The controller lets the ring lag by one second of its recent rate, so the rate settles
where a link needs one second from its shard to the end of the ring. A trace showed where that second went:

| Step | Mean, ms |
|---|--:|
| A shard reads the links for one request | 40 |
| It looks up all their labels | 55 to 60, about 1.5 times |
| It follows the few that have moved on | 20, about four times |
| All shards reach the watermark, some with a second request | 470 to 640 |
| The message goes round the ring | 200 to 340 |

The small lookups come from the rule that a set is named by its smallest label. A growing set changes its name again and again, and some label of every request is four names behind.

## Eight nodes

Each run took 60 million links of `Scan` as fast as it could, from a cold start. Two clusters ran side by side on 32 virtual cores, which made both slower than one alone.
Each row builds on the one named in it. All answers were right.

| Design | Links a second | CPU, µs a link | A question's p99, ms |
|---|--:|--:|--:|
| Before | 484,000; 496,000 | 14.1; 13.0 | 2,985; 2,411 |
| A: cheaper lookups, and slower merges on the second and third replica | 493,000; 526,000 | 13.7; 12.5 | 2,406; 2,132 |
| **B: A, with 131,072 labels a request and a window of 24 MiB** | **555,000; 628,000** | 11.8; 11.2 | 2,357; 2,542 |
| B, with a lag of 1.5 s allowed | 581,000; 643,000 | 11.7; 10.8 | 3,055; 3,338 |
| B, with the `directory` thread at low priority | 579,000 | 11.6 | 2,440 |
| B, with C2's thresholds about seven times higher | 534,000; 553,000 | 12.5; 11.8 | 2,602; 3,006 |
| B, with C1 alone | 319,000 | 20.1 | 2,450 |

We kept B. The longer lag gained about 4%, and brought questions close to their deadline of 4 s. The losers are single constants or JVM options, so there is no code to keep.

Design A has three parts. A lookup estimates its label's place in the bucket and reads 13 records instead of 32. It takes them with one `preadv2` that never waits, and only
what is not cached goes through read-ahead. And filters are prefetched 64 at a time. Together they cut the `feed` thread from three times the parser's CPU to twice,
which barely moved the rate.

## Sixty-four machines

This was a second, short run, with the same trace, in which settings were switched while the cluster ran. These machines were slower than those of
[the first run](directory.md#sixty-four-machines), and the scan began with no warm-up.

**Retiring stopped for up to 35 s at a time.** The ring grew to ten stages, stood still, and then retired them all at once. One export took 16 s where others took 1.4 to 4.
An export did one step for every eight ring messages that waited, and on a host that could not keep up some always waited. That host's core was full, and its
`ring` thread got 22% of it, while the whole cluster waited for that thread.

| Export's steps to messages | Priority of `ring` | Links a second | Age of the cluster |
|---|---|--:|---|
| 1 to 8 | Normal | About 750,000, with the stops | 110 to 140 s |
| 1 to 2 | Normal | About 380,000, with shorter stops | 55 to 85 s |
| 1 to 2 | Niceness -10 | About 1,060,000, with three or four stages | 145 to 170 s |

Warming up is mixed into those rows. So we also switched the priority every 7 s on eight nodes, six times each: 392,000 links a second at normal priority, 408,000 at -5, and 436,000 at -10.
From then on the thread always ran at -10 if the node had the privilege. That replaced the boost that it had while it loaded a stage.

**A question waited mostly for the controller.** We had suspected the chain of lookups. The times are a median and a p99 in ms at the head, at 29,000 links a second with 60 analysts and 100 million entities.

| Design | Resolving | Reading the controller | Until it enters the ring |
|---|--:|--:|--:|
| Before | 8, 24 | 28, 55 | 32, 137 |
| The head remembers sets' former labels (`EntityResolver`) | 5, 11 | 24, 51 | 28, 507 |
| And leadership is confirmed every 8 ms, not with the rounds' 33 | 4, 11 | 13, 30 | 15, 45 |

Each row is 12 s, so one pause decides its p99. At the client, the minute that mixed these settings had a p99 of 71 ms, and the first seconds with both changes had 39.
We kept both, with 10 ms. The forest was a fifteenth of the target's, so this does not show that the target of 100 ms is met.

**A cut did not get faster.** Rebuilds of 100 million entities ran back to back, and the settings changed every 55 s.

| In this order | Million entities a second, in each half |
|---|--:|
| Niceness -10, 1 step to 2 messages | 1.04, 0.98 |
| Normal, 1 to 8 | 1.35, 1.00 |
| -10, 1 to 2 | 1.00, 1.23 |
| Normal, 1 to 8 | 1.34, 1.30 |
| -5, 1 to 2 | 1.56, 1.37 |

The rate followed the JIT compiler, and not the settings. No thread was saturated: each host's `ring` took 14 to 26% of a core. Each host sent 35 to 57 MB/s on average, in bursts,
because it relays every link, sends its journal twice and then exports 150 MB. We infer that the hosts' network limits a cut, which agrees with
[the first runs](directory.md#what-separate-machines-showed). Smaller records would help, and so would [a home for each entity](retire-or-homes.md), which needs no single builder.

## A ring that is very slow

The independent checker's smallest cluster took 25,000 links a second, and gave no fresh answer for 142 s. The allowed lag had a floor of 250,000 links,
which was ten seconds there. `BurstLimit` now times backlogs, and lowers the floor to two seconds of the ring's speed.
Our first version lowered it whenever a backlog took over 2 s. A model showed that a slow network would then drive it to its minimum, and cut 72,000 links a second to 11,000
for no gain. It now acts only from 3.5 s, and undoes a step that did not shorten the wait.

## Our wrong guesses

- We took the CPU of lookups for the limit, because that thread had grown most. The number of round trips mattered more.
- We expected later compilation to shorten the cold start. It was 4 to 12% slower.
- We made exports give way to ring messages to keep answers quick. On a busy host that kept the stage in the ring, and made answers slower.
- We paced confirmations of leadership like commits, although they write nothing.
