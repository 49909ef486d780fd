# An index of the stored links

- **Decision:** every shard replica keeps its own sorted runs of `name → positions`, as a hint that is checked against the stored links.
- **Stands:** yes, but a purge now [filters the runs](index-purge.md), [only one replica builds them](index-once.md), and they [cost half as much](index-speed.md).
- **Evidence:** the rivals were measured as prototypes, in another form than was built; the result was measured with and without the index.
- **Repeat it:** `bin/bench index --nodes 8 --pin 0 --links 300M`. The figures below came from other generators, through `--stdin`.

## The problem

The cluster stored every link and showed only a spanning forest. In the logs of a real intrusion, one host had made 18
remote-administration connections straight to another, and `path` said only that both had talked to the domain controller.
On larger real graphs, 57 to 87% of directly linked pairs were shown as indirect. Links could be tagged, but never listed.

An answer must be exact at its watermark under cuts, holds, mutes, tags and the question's own predicate. It must survive the loss
of a node, and a purge must leave no dropped name.

## Options

Prototypes on one core, merges included, for one copy of `Desk` (and of `Scan`):

| Index | µs a link | Bytes a link | Why not, or why |
|---|--:|--:|---|
| Lucene for each shard, a document for each chunk | 2.0 (3.1) | 5.2 (16) | It keeps a deleted name until a forced merge, and brings threads and clocks that the simulation cannot run. |
| Sorted runs for each shard: hash of a name → positions | 0.22 (0.27) | 3.1 (6.6) | The cheapest, but it cannot search. |
| Names, partitioned by hash over the cluster | 0.32 (1.8) | 3.1 (30) | It would add search. It needs its own replication, repair and purge, and its own position in every shard. |
| A filter of names for each segment | 0.05 | 1.5 | The median entity is in 55% of the segments. |
| Counts for each pair, partitioned by entity | 0.56 | 7.2 (41) | Fast for hubs, but any cut or predicate invalidates the counts. |

The plan was the second and the third together. What was built is one structure: **the runs are sorted by name and not by hash.**
One file then serves lookups and searches, a frontier of similar names shares blocks, and nothing crosses the network. The price
is that all three replicas sort and merge strings, which is why the CPU target is missed.

## How it works

- **The index never decides what a link is.** It names buckets of 256 positions. The reader takes those chunks through the same rules
  as the forest's feed, and scans whatever no run covers. So a late, lost or damaged run costs only time, and no order has to update the index.
  Buckets are used in place of chunks because replicas and compactions divide the same links differently.
- **A run is a B+ tree of compressed 8 KiB blocks,** with nothing in memory but its span. A host or domain has a second key (its address in
  binary, or its name backwards) for networks and suffixes.
- **A purge marks runs obsolete.** They serve questions until their spans have been indexed again, and `purged` waits for that. After 3 s plus
  10 µs a link they are deleted anyway, because deleting names on time matters more than fast questions.
- **A restart drops the runs beyond the snapshot,** since a new epoch may put other links there. Merges keep those runs under 4 million links.
- **The indexer sleeps in proportion to how long it waited for the core** (`platform.loop.BackgroundEventLoop`). A threshold on the rate of links would let
  the index fall behind on an idle node. The lowest thread priority would let a starved thread hold up a garbage collection. Both were only reasoned.
- **A neighbour's count is exact only after all the entity's links have been read.** That can outlast a request, and partial counts do not fit
  in a cursor. So replicas keep a few counts in memory, and the client gets empty pages meanwhile.
- **A path search first intersects the two frontiers' postings,** and only then expands the smaller one. So a direct link between two hubs needs no memory.

## Results

At `74d9137`, eight nodes of 2 GB, each pinned to one core, while 29,000 links/s arrive. Single runs, of 52 and 70 questions of each kind, so the
worst time stands in for p99. One analyst asks without pause about the ends of random links, which favours busy entities. **The machine's page
cache held all files.**

| | `Desk`, 300 M links | `Sprawl`, 100 M | Target |
|---|--:|--:|---|
| First 100 links: median, worst | 25, 48 ms | 28, 60 ms | 100 ms, 2 s: met |
| First 100 neighbours | 41, 638 ms | 41, 258 ms | met |
| Search | 65, 123 ms | 99, **201** ms | p99 200 ms: met, and missed by 1 ms |
| Path between entities at most four hops apart | 78, 2,090 ms; all proven | 89, 569 ms; all proven | met |
| Path between any two | 26, 2,304 ms; 1 of 23 chains proven | 21, 34 ms | 3 s: met |
| Reach of three hops, `max_degree` 100 | 137, 2,644 ms | 883, 1,911 ms | none |
| `connected` without and with that analyst: median, p99 | 6, 14 → 7, 33 ms | 6, 15 → 7, 33 ms | "never slower": **p99 rises by 19 ms** |
| CPU of the index's thread a link, three copies | **4.2 µs** | 10.4 µs | 3 µs on `Desk`: **missed** |
| Bytes a link, three copies, **with the forest's runs** | 24.4 | 60.1 | 30 on `Desk`: met |
| Caught up after loading at full speed | 108 s, after 259 s of load | 122 s, after 154 s | met |

The bytes are upper bounds: the forest's files then had the same suffix, and the benchmark counted both. One node with one shard of the same size
(37 million links of `Desk`) later had 3.7 bytes a link, which is 11 for three copies, in 5 runs.

The thread's time leaves out the garbage collection that it causes. A profile of a smaller run was flat: sorting and zstd took about a fifth each, and merging a quarter.

In a burst of 150 million links of `Desk`, sent as fast as they were taken, the cluster took 1,022,580 and 1,022,256 a second with the index,
and 1,060,709 and 1,047,393 with the indexer switched off: **3% less.** The index had 5% of the cores. This is the highest rate, and stands in for the fresh
rate, which was not searched for. No questions were asked during it.

On the DNS, Kerberos and NTLM logs of a defence competition (49,701 links, 1,749 entities), every entity's neighbours with their counts and times,
and 1,000 paths, equalled a separate count in Python. All 837 chains were proven shortest.

## A projection to 93 billion links

This is arithmetic, not a measurement. On 64 shards, each has 39 times as many links as above.

- The first page of links and a search depend on the number of runs, which grows by about ten a replica. They should take up to twice as long, plus
  reads from disk: some 100 for each shard, or 10 ms on an SSD.
- Neighbours take time in proportion to the entity's links. One with the same share of the traffic would take about 1.3 s at the median and 25 s at worst, over
  several empty pages, and up to twice that from disk. **Both would miss the targets.** An entity with a few thousand links takes as long as today.
- A search for a path through such entities would run out of time, and return the forest's chain.
- The index would take about 16 GB on each node. Indexing everything again after a cut would take 1.7 hours of each node's core, and `purged` waits for it.

## Wrong guesses

- Checking every found name against its links looked cheap. It was slow, because each later run displaces names that were already checked.
  Since the measurement, a search skips the check when no unpurged cut, mute or predicate could hide a name. That one node then took 26 ms
  (worst 32), on a busy machine. With a mute in force, the figures above still hold.
- Shortest paths are not free. On a busy machine, with 60 analysts of whose questions a fifth were paths, three unpinned nodes taking 200,000 links/s used 25 µs of CPU
  a link, against 14 without paths, and p99 from send to answer was 330 ms against 229. The query thread has a lower priority, but on a full core it can still take a quarter.
- Far pairs on `Desk` use up the whole 2.2 s and gain nothing. Stopping beyond four hops after 0.4 s was tried; the simulation then found quiet clusters that
  never proved a chain of five links in a small graph, and it was taken out. What stayed: a plain `path` does not search while an index is far behind, which is when the cores are needed.
