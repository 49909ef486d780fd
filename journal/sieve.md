# The sieve: keeping redundant links out of the ring

- **Decision:** each shard remembered which entities it had lately joined, in a cache called the *sieve*, and left out the links between them.
- **Stands:** no. The label cache of [the directory](directory.md) replaced it in version 0.2.
- **Evidence:** with and without, in one run.
- **Repeat it:** check out `2b18123`, and run `bin/bench`.

## The problem

All shards feed one head, which has one core. A shard thins each bundle to a spanning forest, but a
bundle knows nothing of those before it, and most links repeat a habit. Counted on ordinary traffic,
56% of links were still in their bundles after that thinning.

## The design

Each shard remembers which of the entities that it has lately fed are already joined (`forest.Sieve`),
and leaves out links between them. It is a cache of 32 MiB on a 2 GB node, one for each generation.
Forgetting only lets a redundant link through. Remembering a link that the ring lacks would give a
wrong answer, so `shard.Sieves` clears it whenever the head asks for an earlier position.

## With and without

Commit `18291fa` with counters added, and a switch that skips `Sieves.thin`. Two clusters of eight
pinned 2 GB nodes ran side by side, once, with different seeds. Each took 54 million links among about
6 million entities, then a weekly cut, then a cut on names.

| | With | Without |
|---|---|---|
| Live links that enter the ring | 20% | 56% |
| Weekly cut of 54.0 million: links that enter | 10.6 million | 24.7 million |
| Its time and CPU | 9.7 s, 37 core-seconds | 12.5 s, 38 |
| Its bytes to the head, a stored link | 5.1 | 10.3 |
| Cut on names of 43.8 million: links that enter | 12.4 million | 24.7 million |
| Its time and CPU | 6.5 s, 23 core-seconds | 8.2 s, 25 |
| The largest node's peak memory | 939 MiB | 736 MiB |

The sieve saves next to no CPU in a cut. It moves work from the one head to the many shards, and so a
cut takes about a fifth less time. That is why it stays.

## What it does not show

- The aim for a cut was at most twice the forest's tree links, here 2 × 5.25 million. It is just missed.
  Every shard sees every busy entity, and has to learn for itself what the others have already fed; with
  more shards that should get worse, which was not measured then. It did, and led to [the atlas](atlas.md).
- Live CPU was 4.1 µs a link with the sieve and 5.9 without, but the two cannot be compared. Both
  clusters were still working off their cold start, the one with the sieve from much further behind
  (a median wait of 13.8 s against 1.6 s). One run cannot say whether the sieve caused that.
- The sieves' own 64 MiB explain only a third of the difference in memory.
- It can do little for a scan, where nine links in ten are tree links.
