# The fault tests get back most of what they had lost

- **Decision:** Restore the faults and workloads of 0.2.1 where they still apply, and mark what then fails as an open bug.
- **Stands:** Yes, with the gaps below.
- **Evidence:** Tests, and an independent comparison of each changed test with `643a8835` and `1db0d386`, by reading.
- **Repeat it:** `.ci/run`

## What came back

| Test | Restored | Still missing |
|---|---|---|
| `SlowRingIT` | 1.8 million links, and the connection of 600 kB/s | With homes, that connection no longer saturates: the lag stayed under 23,000 links. At 20 kB/s it does, and the lag reached 1.16 million, against a limit of 400,000. That case is expected to fail. Fair refusals are checked only under a delay. |
| `FailingDiskIT` | Failed syncs of `.run` and `.stage`, each with a cut | A journal is no longer synced. |
| `DamageIT` | Both kinds of damage add up on one cluster | |
| `ForestDurabilityIT` | Senders during the slow replay | It replays fewer links, and has no watches or jobs. No journal has copies, so the partition hides only the builder. |
| `ScrubIT` | 126,000 links before the segments close, which had become 42,000. As many follow, for stages. | |
| `Drill.underLoad` | The number of tagged links | They all lie in the first eighth of the opening, and so in the base. |

For `Drill`, we tried the whole opening before the jobs and another after them, so that stages still retire. The nine classes that finished with it passed.
But on a shared machine they took 1.5 to 1.9 times their usual time, and we did not find out how much of that came from the doubled data.

Then we measured what five nodes hold when the fault comes, in one run each. Only the tagging had become much lighter.

| | 0.2.1 | 0.3.0's drill | Now | Now asserted |
|---|--:|--:|--:|---|
| Links, which grow with the set-up's time | 611,328 | 701,184 | 838,912 | At least 512,000 |
| Entities | 316,533 | 318,109 | 320,268 | |
| Retired stages | 10 | A base and 8 | A base and 9 | A base and 6, on five nodes |
| Tagged links | 1,953 | 240 | 2,919 | Over 2,000 |
| Links that the mute counted when ordered | 13,890 | 1,660 | 1,660 | Some |

A mute also hides later links, so the same links are muted in all three. A second tagging after the opening would not do: the mute reads tags, so its build would merge all stages into the base.

## Read again, by someone who had not changed them

| Test | As strict? | Why |
|---|---|---|
| `FullDiskIT` | Yes | The disks and the step of 10,000 links are the same. Only the supply is larger. |
| `SealingIT` | Yes | Five kills for four, with 400,000 links for 411,000. The builder now stops at an exact call. Eras also end by time, so the seals have no fixed numbers. |
| `SlowChainTest` | Yes | It still fails unless a question takes over 2 s, and checks every chain on the way. |
| The checker's holds | Yes | A lift states its revision. If it is refused, the next list of holds is wrong. |
| The oracle's `Graph` | Stricter | It only gained what judges an alert's link. |
| The console's tests, `RollingUpgradeIT` | Yes | Lifts state a revision, and feature levels are constants. |
| `BackupUnderLoadIT` | Yes | A held build puts a backup inside a cut every time. One free race remains. |
| `DifferingReplicasUpgradeIT`, `RevisionsIT` | Stricter | Each had asserted a loss, and now forbids it. |
| `RestoreIT`, `SmallDiskIT` | Stricter | No assertion is gone. `SmallDiskIT` still judges rest by 3 s without a change. |
| `StoreBackupIT` | Nearly | The backup that must upload under half of its bytes follows no new link. |
| The benchmark's kill | Now | A kill that waited for its victim shortened that node's absence. The restart now counts from the kill. |

## Tests that failed now and then, or in silence

- `PartitionIT`'s set-up no longer depends on which node the controller prefers. It took the head and the builder from two statuses, between which either could move. It now takes one.
- `aa25b331` ran the slow replay under a drill's whole load, but its wait for the era could take 105 s of 120. A second wait, for a million links, then outlasted the builder's pause by 70 s. So the era was fed again before any read was held, and the test failed. Both changes are taken back. The stricter test needs one longer wait that ends at the pause.
- The script of a damaged log kills each start after 8 s, which [an overloaded machine outlasts](bugs/killed-restart-leaves-a-node-that-nothing-finds.md). It still does, but passed once on four overloaded cores.
- The batch of 2.5 million links was refused again, with 503, on four overloaded cores. Its likely cause is still open, and `ParseTimerTest` shows it.
- `SlowRingIT` keeps its small margin, since only a higher limit or a lighter load would widen it. We did not measure it again.
- `FullDiskTest`, `SyncMarkTest` and `ScrubTest` skipped themselves on an unfit machine. In CI they now fail. Both loops that return once a race is won fail if none is.

## Two tests of the simulation rested on luck

Any change to the nodes' messages changes what a seed brings.

`SimulationTest` asked that 24 seeds include a crash in a purge, which came twice in 60 seeds. It now runs the same 24, and more until every listed event has happened, up to 240.
So it no longer notices that an event has become rarer.

`SlowNodeTest.nothingMovesIfEveryDiskIsSlow` saw an election. The simulated follower let its timeout of 500 to 1,000 ms run on while it waited 450 ms for its own disk.
A follower of Ratis does not stand for election during an append (`FollowerState`), and now the simulated one does not either. The test itself is unchanged.
An independent review confirmed that in Ratis 3.3.0. It also found the model a little kinder than real nodes, whose timeout runs during the network's delay and the sync of the log's folder.
