# What rounds that can be done again still need

- **Decision:** none yet. This is the plan, from the code as it is.
- **Stands:** not built.
- **Evidence:** reasoned.

A round would become a transaction that the head can abandon, and repeat without a node that holds it up. Each partition would have a standby home. [The measurements](where-the-time-goes.md#what-stands-in-the-way) say why that is needed.
It rests on seven rules:

1. A home refuses letters of an attempt older than the newest that it has seen.
2. Every letter and lookup lists the abandoned attempts, and a home drops their entries first.
3. A feeder caches a record only once the builder has its round.
4. A round ends only when the standbys have its binds.
5. A node that was left out copies what it missed before it serves again.
6. The head holds a round's bundles until the round ends.
7. A question sees only the entries of rounds up to its own.

## What is there

- `Round.number()` counts from 1 in a ring epoch, and reaches relays and homes as `RoundStep.round` in `CarryLetters`. Make it the attempt: a repeated round takes the next number.
- `Round` keeps its bundles, and `RoundPlanner.windowEnded` queues them only at its end (rule 6). `reached` changes only there too, so abandoning is `state = BetweenRounds(target)`.
- `RoundEnds` tells a home that a round is complete *there*. Lookups carry a round (`heldFor`), and a watermark that hides later names (rule 7).
- A round's plan travels with it (`RoundPlan`), not in the metadata: hubs change every round, and relays need no metadata. Put the abandoned attempts and the homes that are out in the plan. A letter names its home's node, so a standby's copy of a bind is one more letter, and costs no request through hubs if the standby is a home anyway. The rule "in the same column" is not needed.
- `Gatherings` knows who is missing at each stop, and replies carry `Straggler`. But the head hears only at the round's end.
- Growth sums live inside one delivery, and go back in a window's reply, so they die with their attempt.

## What is missing, in the order of building

1. *The number on direct letters.* `ClaimNames`, `BindNames` and `FeedWindow` without a route have no round. Add it, and let `Home.enterRoundOf` compare numbers and decline, where it now stops the node (rule 1). `RoundEnds.claimed` must then ignore older rounds.
2. *Undo at the head.* `EraFill.add`, `SumPolicy`, `RoundLog` and `SlowHomeDetector` count each window as it comes back. Move that to the round's end. `RoundRunner.accept` and `retry` must drop replies of an abandoned `Round`; the planner now throws on those. `RoundRunner.fail` becomes "abandon, and end the epoch only if no copy is left".
3. *Undo at a home* (rule 2): note the memtable's end at each round's first claim, cut back to it, reset `unbound`, fail the waiters, and undo `advanceTo`. Entries are numbered from the era's start, so a late bind of the old attempt would hit a new entry: rule 1 must come first.
4. *Feeders' caches* (rule 3). `WindowClaims.accept` caches any bound record, also one that another window bound in this round. Simplest: the home flags records of the present round, and those are not cached. Set lookups are from retired stages, and are safe.
5. *Found names.* `PendingQueries` keeps a found name whatever its round, also from an unheld first look. After an abandon it must drop every result that was asked for or answered during that attempt. The seven rules lack this one.
6. *Who is late.* With hubs, one stalled node blocks all rows, so the head cannot tell from silence. At its 150 ms timeout a stop should tell the head whom it lacks, in place of sending on. Stalls of under 50 ms, which are most of the delay on the machines, are too short for any redo: only a planned switch away from bad machines helps there. So build the switch first, and drive it by `RoundRouter`'s delays.
7. *Standbys*: binds need fingerprints (+16 bytes), which doubles a bind's bytes through the hubs. `HomeRouter` comes from the metadata, and must come from the plan. Then rules 4 and 5, and the era's writer.
