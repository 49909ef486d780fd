# Keeping up with a scan

- **Decision:** a stage keeps an ordered index and short journal records, and the JIT compiler inlines less.
- **Stands:** yes. The figures are for the large stages of version 0.1.
- **Evidence:** before and after.
- **Repeat it:** `bin/bench --nodes 8 --pin 0 --workload scan --warm-up 60 --rate 900k`.

## The problem

Eight nodes took only 780,000 to 880,000 links a second of a scan, while their cores were half idle on
average. Nine links in ten bring a new entity, so no sieve helps: each one visits every sealed stage and
ends in the builder's journal.

Time by thread showed that the average hid it. Nodes without a stage were 45 to 65% busy. The builder's
was full, and its ring thread got only 16 to 33% of the core, because the kernel shared it evenly with the
parser, the HTTP thread, Ratis and two compilers. Much of their work was waste: a batch was parsed, sent
to its shard, refused because the ring was behind, and parsed again a second later.

## What was built

One stage of 20.6 million blocks, on one core, fed scan-like bundles of 8,000 links. Each figure is a first
and a second pass in one JVM. On this machine a cache miss that waits costs 180 to 270 ns, and one among many
costs 12 to 16.

| | Building, ns a link | Passing a sealed stage | Loading, s | Journal, bytes a link |
|---|--:|--:|--:|--:|
| Before, `9f2359b` | 483, 559 | 277, 284 | 5.7, 5.4 | 48.1 |
| An ordered index, entries made a bundle at a time, and short records (not committed alone) | 438, 368 | 268, 175 | 5.9, 5.0 | 22.6 |
| And only likely blocks fetched, in a loop of their own, `cc84844` | 279, 252 | 154, 100 | 4.7, 3.8 | 22.6 |

- **An ordered index.** At 80% full, linear probing needs thirteen slots to learn that a label is absent,
  and the prefetch covered only the first cache line. Keeping each run sorted ends the search after
  three. It needs no more memory and no stored home slot. A Bloom filter in front of each sealed stage was
  the plan; it would take a 32nd byte a block, and the smallest forests would then hold too few entities.
  It was not built.
- **Short records.** A journal's fields now hold the step from the record before. Only the label stays
  16 bytes. That halves what the builder writes, checksums and sends twice.
- **Giving way.** The parser and the thread that reads history run at niceness 5 (`platform.os.ThreadPriorities`). They
  have the same, on purpose: if history gave way further, a cut under full load would read links more slowly
  than the parser adds them, and never end.

These were not timed one by one on a cluster. Together, on eight pinned nodes, a scan that had been
20 s behind and not gaining went to about 1.25 million links a second while it caught up, and then held
900,000. [The measurements](performance-0.1.md) have the alternating runs.

## The compiler

A minute after the start, the optimising compiler still took a quarter to a third of each core. Four sets of
options ran side by side on three pinned nodes each, at 340,000 links a second, three times with the cores
rotated. CPU is for the 60 s after a warm-up of 45.

| | CPU, ns a link | Furthest behind while cold, s |
|---|---|---|
| As it was | 6,532; 6,591; 5,803 | 18; 18; 41 |
| Compile only what is eight times hotter | 6,833; 7,385; 6,138 | 28; 24; 29 |
| **Inline less** | 5,236; 5,966; 5,012 | 9; 41; 41 |
| Both | 6,487; 6,786; 5,839 | 10; 23; 46 |

Inlining less won each round, by 9 to 20%, and was kept (`fcff7b0`); the other options were never committed.
Nothing here helped the cold start, which varies more between runs than between options.

## Wrong guesses

- That the ring was waiting, on a window or a sync, since the cores were not busy. One core was, and that is enough.
- That loading a stage would take 100 ns a block once it fetched ahead. It takes 190 to 230, a sixth of it the
  kernel clearing pages. That is why there are [standbys](standby.md).

## The second round

With [standbys](standby.md) and [the atlas](atlas.md) at work too, a scan at 900,000 links/s filled the builder's core
again (`08d9d49`): its ring thread had 38 to 42%, and the rest went to the node's eighth of the ingest. So, by
`2ce2eaf`:

- **Its shard's backlog is read by the other two copies** (`9f039da`). That took its feed thread from 8% to 1 or 2.
- **The head switches the atlas off** while four in five links that enter are tree links (`ring.Redundancy`, `9f039da`).
  Unlike a shard, it knows, and it switches it on again by the same measure.
- **Bundles and journals are no longer copied to be sent.** A head allocated 256 MB/s at 700,000 links/s, and a node
  without a stage 51. Most of the difference was copies made by the encoder and by reading the journal (`platform.rpc.EncodedMessage`,
  `6fbef21`).

Single runs of these steps could not be told apart: the same code took 47 and 74 core-seconds for one cut, an hour
apart, on the shared machine. Only the alternating runs count.

Not built: moving a shard's leadership off the builder, which would change hands every 23 s in a scan; and keepers that
copy from each other, which would halve what the builder sends.
