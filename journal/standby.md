# Repairing a stage without loading it

- **Decision:** one follower of each stage kept that stage loaded in spare memory, as a *standby*.
- **Stands:** no. The small stages of [the directory](directory.md) replaced it in version 0.2.
- **Evidence:** rivals measured.
- **Repeat it:** check out `2b18123`, and run `bin/bench`.

## The problem

Fresh answers must be back within 10 s of a node's death. With a head of only 7 million blocks killed during
a cut at 900,000 links/s, they took 15.7 s; and a full stage has 20 million.

The log of a second such run, with 5.2 million blocks, split its 10.5 s: 2 s to notice, 5.5 s to load the
journal, and 3 s to catch up with what had arrived meanwhile. The load needed only 1.6 s of CPU. Its thread got
30% of the core, because the node went on taking links, leading a shard and reading history.

## Options

| Option | Without a fresh answer | Verdict |
|---|---|---|
| Load from the journal, `9f2359b` | 14.2 s for 7.5 million blocks in a cut; 9.6 s for a full head at 450,000/s | Too slow |
| Load a third faster, from [half the bytes](scans.md), with parsing and scanning giving way, `ed99f01` | 15.7 s for 7.3 million in a cut, and 10.5 s for 5.2 million, on a machine with slower memory | A full stage needs 4 s of CPU, and a busy node has half a core to spare. No tuning gets there. |
| Keep a sealed stage's memory image on its keepers | Not built | It cannot help the builder, and adds 610 MiB for each keeper to the network at every seal |
| **A standby**, `7971ec4` | 2.8 s for 5.9 million in a cut, of which the load took 1 ms | Chosen |

Each node has room for two stages, so that a cut can always run, and between cuts half of that room stood
empty. Now one keeper of each serving stage replays the journal into it as the journal comes in (`ring.Standby`).
Which keeper follows from the plan (`plan.Rooms`), and control prefers it as the next host.

## A builder may be ahead of the checkpoint

Every repair used to set all stages back to the last checkpoint. So the builder reloaded whichever node had
died, and a standby, which cannot go back, would have had to trail the checkpoint.

Neither has to. The checkpoint's sealed stages come back exactly as they were, so what the builder has joined
since is still true. The links that are fed again find their entities there and their sets joined, and count
nothing twice, since links are counted where they are read. And the new layout is silent until it has passed
every watermark that the old one knew of. There are two exceptions: a full ring answers *at* its checkpoint, and a
node that has missed a layout cannot know what lies upstream. Both load as before.

## What it costs

- A second core replays each new block: about 200 ns, or a fifth of a core in a scan at 900,000 links/s.
- Nodes now use the memory that was only set aside for them, so less is left for the page cache.
- A standby is a cache. A new generation's stages and a third of the nodes' [sheets](atlas.md) come first, so
  during a cut of a nearly full ring some stages have none, and losing one of those takes as long as it used to.
  So does a loss in the seconds after a cut's switch, before the new standbys have loaded.

## With full stages

In a scan at 900,000 links/s, with 62 million blocks in the forest (`2ce2eaf`, one run each), fresh answers were back
after 1.9 s when the head was killed, 1.1 s for a sealed stage, and 4.8 s for a builder that also led control. In that
last run one batch waited 6.9 s for its acknowledgement, against an aim of 5. Looking into that found
[three faults](after-a-loss.md), of which the worst had nothing to do with acknowledgements.
