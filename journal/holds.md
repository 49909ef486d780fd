# Holds, and the limit of a cut

- **Decision:** each cut carries its own copy of the holds that were in force at its scope, compiled with its `now`.
- **Stands:** yes.
- **Evidence:** reasoned, and checked against two oracles. No rival was built.
- **Repeat it:** `bin/simulate 1 400`, and `HoldsIT`.

## The problem

In version 0.1 one request by any analyst could delete every link, the spared tags included. So could a slip
such as `720m` for `720h`. Nothing that an admin could set would have stopped it.

## Options

| Option | Why not, or why |
|---|---|
| Shards look up the current holds as they read | A cut is applied many times: to build the forest, at each read until its purge, and years later on an old disk. Lifting a hold would then change what a finished cut did, and copies would differ. |
| Keep a history of holds, by order number | It gives the same answers, but every reader must compile holds with each cut's time, and the history can never be trimmed. |
| Join `&& !hold` to the cut's predicate | It loses the count of `held`. |
| **The cut stores a second formula** | A cut stays one self-contained record. It costs up to 256 KiB a cut, and one more evaluation for each chunk that has a match. |

The node that takes a cut compiles the holds, because control's loop must not. It names the holds that it used, and control
refuses the cut if they have changed. The node then tries once more.

A cut under way was compiled without a new hold. Recompiling it would break its count and its half-built forest, so the
round that sets the hold cancels it. Holds may fill a larger share of a log entry than orders may, so a queue of long
cuts cannot keep a hold out.

`max_dropped` needed nothing new. The checkpoint already carries the count, so control fails the cut at the first checkpoint over the limit.
The command line and the console send the dry run's count plus 5% and 100 links. Those figures are a guess. They do not catch a slip
that the user confirms; only a hold does.

## Counting a tagging

`matched` needs a pass over all links, which a tagging did not have. The first version built a whole generation for it and
switched to it. That costs a second forest for a number. Now the generation is fed no links, and is dropped once it has counted. It still
has the feed's retries and checkpoints, which a separate counting job would have needed too. A tagging now
waits for one read of the store, where it used to take one round.

## Checking it

A hold has no watermark, so an oracle cannot place it among the cuts by replies alone. The harness changes holds only while it places no
cut. The simulation changes them at any time, takes their order from the audit log, and checks that log against the replies.
In 400 seeds, holds cancelled 160 cuts and saved links from 174, and 98 cuts failed for their limit.

**A wrong guess:** that the simulation's oracle works out graphs only at the end of a run. It does so earlier too, and 5 of the first
200 seeds failed because it did not know the holds yet.
