# How the forest outgrows memory: retired stages, or a home for every entity

- **Decision:** keep a short ring, and retire its sealed stages to a directory on disk (design R).
- **Stands:** yes. R passed the rule that was set beforehand, but its rival H is up to eight times as fast on a scan.
- **Evidence:** rivals measured, as prototypes on 4 to 64 machines, with every answer checked.
- **Repeat it:** `experiments/forest-on-disk/run compare workload=sprawl links=32M nodes=8 pin=0 turns=3`

## The problem

Version 0.1 kept the whole forest in memory, with room for a second one during a cut. On 64 nodes of 2 GB
that is 1.18 billion entities. A scan at 900,000 links a second fills it in 22 minutes, and the target's
93 billion links have about 4.6 billion entities. We had also never built a rival to the ring, so we
could not say whether it beats a partitioned union-find.

## The two designs

**R retires old stages.** A sealed stage never changes, so its blocks are sent by hash to all nodes, as
records from a label to its set's label and size. That table is the *directory*. Each node follows the
labels of its links through the directory, drops the links whose ends agree, and sends the rest to a ring
of about three stages. It is an LSM tree whose memtable is the builder. Every new entity passes through
one builder.

**H gives every entity a home.** A hash-partitioned table gives each entity a label, by put-if-absent at
its home. A new entity takes a neighbour's label. Only links between different labels, and counts of new
members, reach a union-find of labels. New entities are therefore handled by all nodes in parallel, but
the homes must apply the rounds strictly in order, and a failure has to roll every home back.

**The rule, fixed before measuring.** Ringstream exists to build on XStream's ring, so R is built unless
it stays under 150,000 links a second of `sprawl` on eight nodes and H is three times as fast.

## How we measured

The [prototypes](../experiments/forest-on-disk/README.md) are real processes with sockets and files. They
share the generator, the transport and the table on disk. They have no HTTP, parsing, Raft or replicas,
so their rates are **upper bounds for the forest alone**, and not rates of Ringstream.

| Workload | Links | Entities on eight nodes |
|---|---|--:|
| `desk` | Most repeat a habit, and one in twenty brings a new name | 7.1 M in 64 M links |
| `scan` | Nine in ten bring a new name | 45 M in 48 M |
| `sprawl` | All sites are mixed, and four in ten return to a random old name | 7.8 M in 32 M |
| `chains` | Paths of a million entities, in shuffled order | 12.5 M in 12 M |

- The forest's budget is 6 bytes an entity, a sixth of the 34 that the ring takes. It covers stages,
  filters, caches and memtables. It does not cover messages in flight, which live in each node's heap of
  1 GB.
- The table uses direct I/O, so the page cache hides nothing. By default each cold lookup has its own
  read: these tables are small enough for lookups to share pages, which they would not do at five billion
  entities.
- The rate is that of the stream's second half, sent as fast as it is taken. Latency is measured
  afterwards, at 29,000 links a second, from when a round of links is due until the answers that include
  it are back. It has only 80 samples, so we give the worst.
- Each round asks for the summary and for the groups of eight pairs. A plain union-find checked every
  answer of every finished run, and found none wrong. It did catch a bug that we planted in each design:
  a cached root that never expires in R, and a skipped check for absence in H.
- The machines are virtual, with AMD EPYC cores, and each node is pinned to one core. Between machines a
  round trip takes 2 to 3 ms, through tunnels that use a second core. We do not know what their host
  caches of their disks. The same run on other machines differed by a third or more.

All output is in [results/](../experiments/forest-on-disk/results/).

## Eight nodes on one machine

Each figure is the median of three runs in turns, and rates have their range. *Ring* is the prototype
with every stage in memory, as in 0.1 but without its caches of redundant links.

| | Design | Thousand links a second | Latency, median and worst, ms | Memory, bytes an entity | Disk, bytes an entity | Reads a link |
|---|---|--:|--:|--:|--:|--:|
| `desk` | R | 909 (877 to 1,002) | 7, 16 | 5.6 | 56 | 0.22 |
| | H | 962 (888 to 1,188) | 6, 19 | 6.8 | 47 | 0.20 |
| | Ring | 6,359 (5,905 to 8,057) | 4, 16 | 34 | 15 | 0 |
| `scan` | R | 1,145 (1,084 to 1,432) | 7, 29 | 6.5 | 56 | 0.05 |
| | H | 1,772 (1,201 to 2,084) | 6, 45 | 5.2 | 40 | 0.04 |
| | Ring | 1,867 (1,757 to 2,200) | 6, 19 | 34 | 15 | 0 |
| `sprawl` | R | **266** (264 to 267) | 19, 34 | 5.6 | 56 | 1.03 |
| | H | **277** (273 to 312) | 13, 24 | 8.2 | 43 | 0.95 |
| | Ring | 2,914 (2,683 to 3,022) | 5, 16 | 34 | 15 | 0 |
| `chains` | R | 115 (111 to 132) | 48, 100 | 8.4 | 63 | 1.55 |
| | H | 192 (190 to 206) | 26, 45 | 19.1 | 46 | 1.07 |
| | Ring | 798 (778 to 836) | 11, 19 | 47 | 14 | 0 |

The worst run was one of R on `chains`, with latencies of 198 and 440 ms. Except on `scan`, both designs
wait for the one disk that the eight nodes share, at 170,000 to 300,000 reads a second. **Leaving memory
costs far more than the choice between R and H:** seven times on `desk` and eleven on `sprawl`.

The disk figures are for one copy. With the images that members and paths need, R takes 142 to 152 bytes
an entity in the prototype's uncompressed records. H has nothing for members or paths. H's labels may
also exceed the budget without penalty; on `chains` they take 14 bytes an entity and grow with the
stream, so a product would need R's retirement for them as well. R exceeds the budget on `chains` too,
partly because rounds in flight open further stages.

## Separate machines

![Both designs gain from more nodes on sprawl, but on a scan only H does](../docs/images/retire-or-homes.svg)

These are single runs, in thousands of links a second. Larger clusters had longer streams, up to 192
million links.

| Nodes | `sprawl`, R | `sprawl`, H | `scan`, R | `scan`, H |
|--:|--:|--:|--:|--:|
| 4 | 365 | 329 | 1,230 | 1,875 |
| 8 | 808 | 728 | 1,581 | 3,105 |
| 16 | 1,087 | 971 | 1,688 | 3,554 |
| 64 | 2,483 | 4,296 | **1,154** | **7,992** |

**R does not scale on a scan.** Every new entity goes through the head and then the builder. On 64 nodes
no node's process used more than 16% of its core, so we suspect the network of those two nodes, but did
not prove it. A second run on 64 machines, with half the stream and so half the size of stage, was worse:
R took **852,000** links a second, which is under the target's burst, and H took 7,080,000. Offered a
steady 900,000 for 20 seconds after that, R kept up, with a median of 133 ms and a p99 of 284 ms (H: 90
and 199).

| Latency, median and worst, ms | R | H | R, one node slow | H, one node slow |
|---|--:|--:|--:|--:|
| `sprawl`, 8 nodes | 19, 36 | 21, 40 | 191, 356 | 120, 186 |
| `scan`, 8 nodes | 14, 34 | 13, 25 | 161, 226 | 116, 174 |
| `sprawl`, 64 nodes | 37, 68 | 44, 97 | 140, 294 | 138, 239 |
| `scan`, 64 nodes | 28, 58 | 54, 114 | 118, 233 | 138, 200 |

The slow node delays everything that it sends by 50 ms. R pays that for each exchange with the directory.
R's lookups only read, so another replica could answer them, whereas H's claims must reach the home. The
prototypes have no replicas, so that advantage is reasoned and not measured.

## First risk for R: cold reads

A rebuild after a cut is the stream again at full speed, so `sprawl` at full speed is its worst case. We
changed one thing at a time, on eight separate machines. The unchanged settings gave 671,000 to 731,000
links a second on the three sets of machines that we used.

| Change | Thousand links a second | Reads a link |
|---|--:|--:|
| None | 671 to 731 | 1.04 |
| 4, 16 or 256 reads in flight, in place of 64 | 305, 515, 925 | 1.04 |
| No cache of records | 414 | 1.96 |
| An LRU cache, in place of one that admits new records on probation | 572 | 1.28 |
| 12 or 24 bytes of memory an entity | 958, 994 | 0.74, 0.44 |
| A cache of set labels three times as large, at the records' expense | 666 | 1.23 |
| One round in flight, in place of four | 487 | 1.06 |
| Files are never merged: 103 on each node, in place of 7 | 488 | 1.27 |
| Lookups in neighbouring pages share a read of up to 64 KiB | 1,679 | 0.09 |
| The same, with larger and more rounds: four times the links, eight in flight | 2,174 | 0.03 |
| The same, with rounds of an eighth of the links | 600 | 0.35 |

- **Sharing reads helps most, but depends on scale.** It gained 2.3 times when a round had about one
  lookup for each page of the table (H reached 2,360,000 that way, on other machines). With about one for
  every twelve pages it gained 4%, on four machines. At five billion entities a node has 770,000 pages,
  so a rebuild needs batches of several hundred thousand lookups on each node, and live traffic will gain
  nothing. Plan for one read a link.
- **Files must be merged.** Each file's filter adds false positives. Without merging, a scan made 0.28
  needless reads a link in place of 0.02, and fell from 1,158,000 to 683,000 links a second. Merging four
  files at a time triples the bytes written, and needs sorted files. Filters of 8 and 16 bits, in place
  of 12, made 0.12 and 0.005 needless reads.
- At the 2.5 million links a second of 64 machines, rebuilding 93 billion links of `sprawl` would take
  about ten hours. That is an estimate from a stream 500 times shorter.

## Second risk for R: a group in hundreds of stages

We forced small stages, retired all of them, and asked from one node of eight separate machines, one
request at a time. The figures are milliseconds: the median and the worst of 40 questions, or of 4 for
whole groups. They leave out fetching names and links from the shards.

| | `sprawl`, 232 stages | `desk`, 249 stages | `scan`, 316 stages |
|---|--:|--:|--:|
| Largest group asked about | 1.2 M | 3.7 M | 4.0 M |
| The first 1,000 members | 117, 240 | 89, 180 | 134, 901 |
| All members (the largest of these groups) | 998, 1,230 (82,000) | 2,904, 3,017 (3.7 M) | 227, 1,437 (519,000) |
| A path (the longest, in links) | 94, 1,251 (110) | 287, 768 (79) | 46, 146 (19) |
| Groups of 100 or more, by visiting every stage | 1,749 | 1,961 | 2,285 |
| The same, by scanning the directory on all nodes at once | 157 | 124 | 443 |

- **Members need one request for each stage, newest first.** Each block records the stage that made its
  set. Our first version sent a request for each set. It took 23 s for the group of 82,000, and we
  stopped the run on `desk` after five minutes. A small group that grew a little in every stage has the
  slowest first page.
- **A path skips most stages.** A label that has once pointed to another never gets a newer record. The
  chains of two entities therefore name the stage in which they first shared a set, and the search
  recurses from there. The median path opened 4 to 13 stages. The cost grows with the path's length; we
  did not try the paths of `chains`.
- **Neither way of listing groups scales.** Visiting stages finds mostly outdated sets, 365 for each
  group on `sprawl`. Scanning reads every record, which would take about six seconds at the target's
  size. A separate index of the roots should fix both, and was not built.

## Wrong guesses

- **We expected R to win, and on speed it does not.** It ties on `desk`, and on `sprawl` up to 16 nodes.
  It loses everywhere else.
- **We expected 1 to 3.5 exchanges with the directory for each bundle, and measured 10.4** on `sprawl`.
  The simulation had given the mean chain of labels, but a bundle waits for its longest, and a set is
  renamed whenever it gains a smaller fingerprint. Nodes now report the root that they found to the owner
  of each label on the way, which keeps it in its cache only. That leaves 4.5 exchanges, and cut the
  median latency from 28 to 21 ms.
- **Our first H was unfair to H.** It cached hints about labels only on the node that read the links, and
  81% of the links of `sprawl` still reached the ring. On eight machines it took 384,000 links a second
  against R's 675,000. Writing the hints to the homes lowered that share to 2% and doubled H's rate. We
  then repeated the comparisons; the tables show the second round.
- **We expected H's barriers to make it slow with a slow node.** Rounds can overlap everywhere except in
  the claims at one home, and H suffered no more than R.
- **We expected to seal hash tables to files and never touch them again.** The filters' false positives
  ruled that out.

## The decision, and what would change it

R took 266,000 links a second of `sprawl` on eight nodes with one disk, and H took 1.04 times that.
Neither half of the rule is met, so R is built.

Speed is not the reason to prefer it. R's files are immutable and its lookups only read, so replicas,
repair and rollback stay simple. It keeps every tree link in a stage, where members and paths can find
it. It also keeps one mechanism for all traffic, where H needs a second once its labels outgrow memory.
These arguments are reasoned: neither prototype recovers from a failure.

We would build H, or put its homes in front of R's ring, if any of these happened:

- Scans above about a million new names a second become a requirement. More nodes will not get R there.
- The product, with parsing and replication, cannot hold a scan of 900,000 links a second on 64 machines
  even with large stages and the head beside the builder. The prototype had between no margin and 28%.
- Rebuilds of histories that consist mostly of new names take too long. One builder needs over an hour
  for five billion entities.

Slow cold reads would not change the decision, because H makes nearly as many.
