# The atlas: what all shards have told the ring

- **Decision:** shards looked both ends of a link up in a shared cache, the *atlas*, to keep repeated links out of the ring.
- **Stands:** no. [The directory](directory.md) replaced it in version 0.2.
- **Evidence:** before and after; two rivals were reasoned.
- **Repeat it:** check out `2b18123`, and run `bin/bench`.

## The problem

On 64 machines the head's core was 96% busy while others idled. Ingest stopped at 2 million links a second and a
cut at 2.9 million, so 93 billion links would have taken nine hours. A producer's batches go round all the
shards, so every [sieve](sieve.md) sees every entity, and has to learn for itself what 63 others have already fed.

## Options

| Option | Verdict |
|---|---|
| Sieves alone, `9f2359b` | 2.0 to 2.4 times the tree links enter a cut on 8 nodes, and more with every shard added |
| Send each link to the sieve that owns one of its ends | Not built. It was the plan, until it was worked through: the other end is still a stranger to that sieve, so it removes only repeats of the same pair, and needs memory for every distinct pair. A link could also be dropped for one that is still on its way, so checkpoints would need barriers. |
| A stored spanning forest for each segment | Not built. It is of no use to a predicate on names, and entities recur across segments far more than within one. |
| **Look both ends up in a shared table**, `fcff7b0` | Chosen. 1.09 times the tree links enter. |

## The design

The atlas maps an entity to an *anchor*: the address of a link in the ring to which it is known to be joined. It
is split by label into sheets, in the memory of stages that nodes do not host. A shard reads a run of links, asks
the sheets for the anchors of its labels, and drops the links whose ends come out in one set. Where two anchors
meet, the older wins, so a group's members come to agree without anyone being told of a merger.

What makes it simple is *when* a shard tells the sheets what its links add: only after the head has asked for later
links, which proves that the ring has them. So every entry is a fact about what is already in the ring, whoever reads
it and however late. There is no barrier, nothing to repair, and no sheet to wait for. A new layout starts a new atlas.

## Measured

A cut on names that drops nothing, of 120 million `office` links with 11.2 million tree links, on eight idle pinned
nodes. Cuts followed each other from a cold start, so the last is the warmest. Single runs.

| | Seconds | Core-seconds of the last | Links that entered |
|---|---|--:|--:|
| The atlas, `fcff7b0` | 15.6, 13.0 | 58 | 12.2 million |
| And the head reads no history, `c2e5e86` | 15.0, 9.4, 8.6 | 48 | 12.2 million |
| The same without the sieves (one line, not committed) | …, 13.1, 10.3 | 51 | 12.1 million |

- **The head's own shard was the straggler.** Its scan gave way to the ring and ended seconds after all others. The
  two other copies now take turns with it.
- **The sieves stay.** They change nothing in what enters, but a hot link dropped at home costs less than a lookup.

## Live links

On 16 nodes, offered 3.6 million links a second, the head's ring thread took 46% of its core and the cluster
stopped at 2.5 million. Live feeds now use the atlas too, once a run is long enough to be worth a message to every
sheet. That happens by itself when the head falls behind, and never at everyday rates. The same run then took all 3.6
million, and over 5 million while catching up, with the ring thread at 13 to 20% (`0668fa4`).

## What failed on 64 machines

That version (`0668fa4`) loaded 64 machines at only 0.7 million links a second, with 87% of them entering the ring. Two
guards that had looked thrifty on 16 nodes had switched the atlas off:

- **A run had to have 256 labels for each sheet.** But the throttle keeps the ring within a second of the shards, and
  a second of a slow ring, over 64 shards, was just less. So the ring was slow because it had no help, and had no help
  because it was slow. The threshold is now fixed, and the throttle allows more lag when there are many shards.
- **After 32 runs that it had hardly thinned, a shard tried only one in 32,** to spare scans the cost. But every large
  history begins like a scan, and an atlas that is told a thirty-second stays useless. That rule is gone; the head,
  which sees how many links join nothing, now decides.

The first cure went too far. A lag of 32,000 links a shard was five seconds of a slow ring, longer than a question
waits, and after the head's machine was destroyed in a cut there was no fresh answer for 32 s (`08d9d49`). The lag is
now held to a second and a half of the ring's pace (`9f039da`). That run also showed the serving head at its limit
during a cut, having lost its atlas to the new generation; in a cluster of 16 or more it now keeps a fifth of the
sheets.

## What it costs

About 21 bytes an entity, a tenth of the cluster's CPU during a cut, and 24 bytes on the network for each label
looked up and as many for each one noted. It does nothing for tree links, which all pass the head and
every sealed stage: they are now what limits a cut.

## What is left

On 64 machines a cut of 1.2 billion links fell from 499 s to 234 (`08d9d49`), and the head is no longer busy with
repeats: 1.2 to 1.6 links enter for each tree link. But those histories have an entity for every eleven links, and
each new entity crosses the head and every sealed stage, at 0.4 to 0.7 million a second on such machines. Sending a
link to the builder directly, when it is known that no sealed stage has its new end, would end that. It needs
sheets that never forget, and has not been built.

At `e76ea17` the same machines loaded 5.3 billion links and held 900,000 a second through a cut of 811 s. Its slowest
stage was on control's leader: once nodes without a standby run out, control's members are taken before nodes with one.
Choosing them last of all, for stages and for new copies of shards, is the next thing to try.

**A wrong guess.** From those runs I projected 4.3 hours for 93 billion links, by scaling with the links. But a cut's time
goes by entities, and 93 billion links of `office` would have eight times as many as the ring can hold. With the desk's
own share, eight nodes read 2 to 4 million links a second each, and under 2% of them enter the ring.
