# The homes sum a round's growths by set

- **Decision:** If a round would bring the builder many blocks, windows offer their small growths to the homes of their sets' labels, with the binds. Each home returns one growth for each set.
- **Stands:** yes.
- **Evidence:** Before and after, in [the model of 64 machines](hubs.md#what-each-change-gained). Blocks and bytes are exact counts, and times are simulated. The simulation sums growths about three times in a seed, and checks members and paths.
- **Repeat it:** [experiments/round-model](../experiments/round-model/README.md), with the workload `mixed`. A busy head logs the blocks and bytes of its rounds.

## The problem

[On 64 machines](sixty-four-machines.md), a scan in which every batch touches 1,000 sites ran at 0.9 million links a second, against 3 million for a plain scan.
Each window told the builder of every set that had grown, so it got a block for every other link. That filled the head's line, the builder's core and the eras.

## The options

| Option | Verdict |
|---|---|
| The head or the builder merges growths | It saves blocks. But the bytes and a table lookup for each growth still pass one node. |
| Relays sum along their rows | A row sees an eighth of the round, so for 5,000 sites it saves less than three times. |
| The home of each new name sums, since it gets the set with the bind anyway | It needs no further bytes. But a set's new names have 64 homes, so it saves even less. |
| **The home of the set's label sums** | Built. It sees all of the round, and has the set's record on its own disk. |

A growth is a count, a smallest fingerprint and a list of addresses. None depends on order, so a sum is an ordinary growth, and stages and their files are unchanged.

- A home takes a growth only if the label is a root in the retired stages. Any other stays with its window, which follows the label as before. The reply says which were taken, so each name is in exactly one bundle.
- The sums go back with one window's reply, and so cost no request.
- [Through hubs](hubs.md) a home gets all offers in one request. On the grid it waits for all rows, for 150 ms at most, and then sums what it has.

## The gain and the price

A mixed scan of 5,000 sites at 900,000 links a second. The model charges nothing for the builder's blocks or for the shorter eras, so it leaves out much of the gain.

| | Without sums | With sums |
|---|---|---|
| Blocks in a round of 120,000 links | 206,000 | 10,000 |
| Bytes a link from the head to the builder, three seeds | 24, 17, 19 | 9, 14, 8 |
| A question, median/p99 in ms | 317/471, 886/1,291, 945/1,149 | 146/285, 503/765, 257/381 |
| Its time in the stages, median | 142, 337, 436 | 14, 70, 36 |

Each run was four seconds from an empty forest, and the second seed was still working off its first, unsummed rounds. The rate that real machines now hold has not been measured.

In both columns the head keeps a round's bundles until the round has ended, so that a round can one day be abandoned. They used to go on from 256 KB. That gives up some overlap of the head's receiving and sending, which was not timed by itself.

An offer adds about 25 bytes on the way to a home. So `ring.head.SumPolicy` sums only while the builder would get a block for every 16 links, and pauses if the sums do not halve the growths. A plain scan is never summed.

## A wrong guess

The first policy paused for 16 rounds after a trial that gained nothing. A scan begins with a tiny round, in which windows have no set in common. The sums were therefore off while the backlog built up, and the first run showed 17.8 bytes a link against 20.2.
The pause now begins at one round, and doubles up to 64.

## What stands in the way

A set's new names come from different shards, so each address takes eight bytes. They pass a feeder, its hub and the head on their way to the builder. Numbering a round's links would take two or three bytes, but the stage's file would need the rounds' ranges.
Joins cannot be summed, because each is a tree link. Shuffled chains therefore still pass one builder.
