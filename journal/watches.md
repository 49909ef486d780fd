# Watches

- **Decision:** control's leader polls the forest for the watched names, and control's log holds the watches and the alerts.
- **Stands:** yes.
- **Evidence:** reasoned; the cost and the delay were measured with and without a watch.
- **Repeat:** `bin/bench --nodes 8 --pin 0 --rate 900k --watch 100k`, and the same without `--watch`.

## The problem

The desk had to poll `connected` to learn that an indicator had reached a server. It wants an alert within
2 s, for 100,000 names, and none may be lost or numbered twice through a crash, a change of leader or a cut.

## Where to notice a match

| Option | For | Against |
|---|---|---|
| Marks in the union-find, merged with the sets | No polling, and the exact watermark | Every stage, journal, rollback and rebuild must carry the marks, and a new watch must still look its names up |
| A filter of watched names in each shard | Unseen names cost nothing | It finds sightings only. A connection is usually made by a link that names neither end. |
| **Poll the batch lookup** | The forest knows nothing of watches, and a new leader starts from nothing | It costs lookups while nothing happens, and misses what lasts less than a pass |

Polling is cheaper than it sounds, because groups only merge within a generation. A name that matches is
never asked about again, all watched names in one group are asked about as one label, and an idle graph is
not asked at all. What remains is the names that have never been seen, which is most of a threat feed. So the
rate is bounded at 125,000 labels a second, and a longer list is checked less often.

## Where to keep the alerts

An alert and the bit that says "this name has alerted" must change together, or a crash loses or repeats
one. So both are one record in one Raft log. Control's log was there already; a group of its own would
have needed its own placement and repair. Neither is part of the plan, which every node rewrites on each
change. The record holds indexes into the lists, 4,000 alerts to an entry. Each thousand alerts are then
compressed, by column, into a block that never changes.

The price is that a million alerts are in each of control's snapshots, up to 32 MiB. Blocks in files of their own
would avoid that, but a member that catches up from a snapshot would then have to fetch them before it may vote.

## Two traps

**Batches have different watermarks.** Equal labels prove a connection. Unequal ones do not disprove it,
because a group's label changes whenever a smaller fingerprint joins. Clearing a name's bit on such evidence
would raise a second alert after a harmless cut. `WatchMatcher` says what counts as proof, and
`WatchEvaluatorTest` changes the label between two batches.

**A cut can overtake a pass.** The first idea was only to let a cut wait until the watches have been checked
at its scope. That leaves two holes. A link that arrives during the rebuild can complete a connection through
links that the cut then drops. And a link that arrives just after the cut can restore a connection before
anyone has seen it end, so that no second alert comes. `GenerationSwitchBarrier` closes both by giving out no watermark for
one pass on each side of the switch. Only acknowledgements wait, and for a second at most on each side.

## Webhooks

Each watch consumes the alert log with its own committed offset, as a Kafka consumer does. So there is no
queue to bound or to recover, and a dead webhook costs one timer. The signature follows Standard Webhooks, so that
receivers can use a library.
