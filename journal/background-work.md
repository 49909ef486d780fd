# Background work gives way only to its own node

- **Decision:** purges and the indexer rest long only while the node's own process leaves less than half a core unused. Otherwise they rest no longer than they worked.
- **Stands:** yes.
- **Evidence:** before and after, one run each, on four cores of a busy machine.
- **Repeat it:** run `FailingDiskIT#aFailedSyncStopsTheNode` under `taskset`, and read `diary.log` in its cluster's folder.

## The problem

That test makes nine cuts while 15,000 links a second arrive, and it passed its limit of ten minutes on a slow machine. Each cut reads all links again, so a slow step makes all later ones slower.

Half of its time went into purges, while their threads used 3.5 s of CPU in 20 s. A purge rested for up to 20 times its work whenever it had waited for a core or the disk.
It did so even if it had waited for other programs, and its own node had nothing to gain.

The roofline is the purge's CPU time: 5 to 7 s on each node for 2.5 million links, without the optimizing compiler.

## Options

| Seconds | The test | From a node's return until cuts 1 to 5 are purged |
|---|--:|---|
| Before | 458 | 14, 22, 23, 21, 29 |
| **Rest long only while the node is busy** (`platform.loop.BackgroundPacer`) | 383 | 9, 12, 13, 16, 22 |
| **And followers [copy the runs that are indexed again](index-purge.md#indexing-again-only-once)** | 290 | 8, 10, 9, 10, 12 |

Not built:

- Some seconds of work without rest for each purge. A saturated node would then lose half its core after every cut.
- A thread for each replica's purge. It would save no CPU, which is what a slow machine lacks.

A node with one core behaves as before when it is over half busy. Ingest during a purge was not measured again.

## Wrong guesses

We expected a timer, or a sync that never came. We found neither: every sync had failed by the time its cut ended, and a purge's thread now always runs or waits for a core.

## Limits and next steps

- A node that is short only of disk speed, or whose cores other programs take, no longer shields its ingest from a purge.
- A node that has just restarted begins to purge some five seconds after its first answer, probably because it is catching up.
