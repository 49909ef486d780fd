# Keeping a table of distinct pairs

- **Decision:** The table is two more files of a base, and every build that follows it writes them anew. A job forgets the entries within its *reach*, and reads the links within that reach again. A fold is a build for no job. Whatever is in doubt is built from all links.
- **Stands:** yes, behind `fold-every`, which is off, and [stays so in 0.4](#the-verdict-for-04). **The table ends the reading of all links, but not the writing of all entities, so a small job in 30 s at full size is missed.**
- **Evidence:** before and after, in three alternating runs on a quiet machine, with 100 million links. No store of full size was measured. The rival designs were only reasoned about.
- **Repeat it:** load one node with `fold-every = 1s`, wait for the log to say that a generation has replaced the first, and copy its folder. Start the copies on one core, with `10h` and with `off`, and time a cut. `FoldRecoveryTest`, `PairTableIT` and `bin/simulate 6000001 6000100` check the results.

[Another entry](solving-over-anchors.md) says how the table becomes a base.

## The problem

Every cut or mute that changed a link read all links. With 100 million links of `Desk`, cutting 65 of them took 42 s, of which 27 were reading. One node's full share took 12 minutes.

Most links repeat a pair. A table with one *entry* for each pair is enough to find the groups, if each entry has a *witness*: a link of that pair which is still visible. The difficulty is a job that takes the witness, and leaves other links of the pair.

## How a job changes the table

One rule serves every job. The build forgets all entries within a reach, and its first step reads all links within the same reach, through the real filter of cuts, holds and mutes. What survives is folded in again, with the links that are newer than the table.
So no code knows what a hold or a lifting does to a row. The job's own links lie within the reach, so the same reading counts them.

| Job | Its reach |
|---|---|
| By name, with any further condition | Every link of those names |
| By age, with any further condition | Every link up to the end of that hour. An entry has the newest hour of its pair, so a later one has kept its witness. |
| A lifting | That of its mute |
| A tagging that a mute reads | That of its predicate |
| Any other | The sources of its links, which the shards list first (`ReachSurvey`). Conditions on tags are left out. |
| Several that share a build | The union |

A reach has at most 8,192 names. The listing gives up after reading a 32nd of a shard, so a job that the table cannot follow loses at most that much of the reading.

**Listed names are never committed.** The first design kept the reach in the metadata. But a listed name may be about to be cut, and the controller's log is not purged. So the reach is only in the controller's memory and in its requests, and a task's id covers it. A new controller lists the names again.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Do files outlive a generation? | No. Copying, repair, scrubbing, `purged`, the disk's reserve and `ringstream check` needed only two more kinds of file. | Overlays on a shared file. They save the table's rewrite, but the names are rewritten anyway, and a purge would need a merge. Worth building together with a base that shares its names. |
| Who numbers the anchors? | Each partition, for itself. | The whole cluster. That takes two more steps, and a limit. |
| Which end is the anchor? | Two steps, at the source's home and then at the destination's, each a merge with that partition's anchors. | Deciding at the shard. It would need all anchors in its memory, or guess from a cold cache. |
| How is a lost witness replaced? | By reading its names' links again. | A count for each pair tells when the pair is gone, but gives no new witness. An entry for each pair and sensor would follow a sensor's hour exactly, but twenty sensors see each pair of `Desk`. |
| What is a fold? | A generation for no job, which takes over like one with more partitions. | A table with a life of its own, beside the generations. It would spare the fold both passes, and need its own placement, repair and purge. |
| Who makes the first table? | Only a fold. | The first job. That took 60 s instead of 30, in single runs with 60 million links. |

## When the table is used

- A fold starts `fold-every` after the last build, if all nodes are whole and there is one new link for every 128 bytes of the forest. It is dropped for a job, an export, a full disk, or over 2,000 links a second and node.
- A forest with fewer than three links for each entity gets no table. So `Chains`, `Pairs` and `Scan` are built as before.
- A job runs without the table if it has no reach, if a partition has had no sound copy for 15 s, or if its files do not fit. So do views, replacements, a cut of `false`, and all builds below feature level 3. The next fold then makes a new table.

## Measurements

One node of 2 GB had one core and a warm page cache. Each job was the first after a start, so all times include the JIT compiler. Both sides are one commit (`2657cc23`), which is **before the passes were tuned**. The counts of links, entities and groups, and the largest group, were the same in all six runs.

| Seconds: median (range) | Without a table | With it | Reading, without and with |
|---|--:|--:|--:|
| `Desk`, 100 million links: one account, 65 links | 42.0 (41.0 to 43.5) | 34.9 (33.0 to 36.5) | 27.6; 0.9 |
| Four hours of the busiest sensor, 17,988 links | 38.8 (38.2 to 39.4) | **41.5** (41.3 to 46.8) | 24.6; 7.6 |
| Muting the busiest hub, 1.3 million links | 42.5 (42.4 to 45.5) | 39.1 (37.5 to 42.5) | 28.9; 7.0 |
| The weekly cut | 34.9 (33.6 to 35.7) | **39.0** (37.2 to 40.3) | 22.0; 7.1 |
| `Sprawl`, 50 million links: the weekly cut | 35.0 (34.1 to 35.9) | **46.6** (46.1 to 49.3) | 18.8; 2.4 |

The forest took 811 MB instead of 376 on `Desk`, and 981 instead of 382 on `Sprawl`. The first fold of `Desk` took 92 s, or 0.9 µs a link, in a single run on a node that was not pinned.

**After the tuning,** three cuts of one account took 14.3, 18.0 and 13.9 s with 49 million links of `Desk`, and one without a table 29.9 s. Those are single runs on a machine with a load of 150.

A later fold rewrites the forest too. At full size it waits for about 60 million new links, and would take about 95 s for the passes and 30 s to read those. That is **2 µs a link, against a target of 1.** Folding half as often would come near the target, and leave a job up to a minute of links to read.

## The verdict for 0.4

These runs are of the tuned passes, at `4de81b92` and a few unrelated commits, with 60 million links of `Desk`. The two stores ran side by side, on one pinned core each and just after a start. The host took much of the CPU in the third run.
The counts of links, entities and groups were the same with and without the table.

| Seconds, in the order of the runs | Without a table | With it | Gain, by run |
|---|--:|--:|--:|
| One account, 75 links | 27.5, 24.4, 40.1 | 23.3, 16.9, 32.3 | 15, 31, 19% |
| Four hours of a sensor, 6,996 links | 28.1, 22.9, 38.9 | 24.8, 22.7, 39.0 | 12, 1, 0% |
| Muting the busiest hub, 860,527 links | 29.4, 24.6, 41.7 | 23.2, 21.2, 35.9 | 21, 14, 14% |
| The weekly cut | 23.6, 21.8, 35.6 | 23.5, 21.6, 35.9 | None |
| The forest, MB | 212 | 502 | |

The first fold took 32 s on several cores. `Sprawl` got no table with 16 million links, since it had under three for each entity. So its loss of a third was not measured again.

| Option | Verdict |
|---|---|
| Make it the default | No. A fifth off some jobs is not worth 2.4 times the forest's disk and the folds. |
| Let a small job [share the last base's names](solving-over-anchors.md#next) | Only that reaches 30 s. It changes lookups, members and purges, and could not have been made safe before the release. |
| Remove it | It no longer loses on `Desk`, and should gain more at full size, where a pair repeats more often: [90 to 120 s](solving-over-anchors.md#measurements) are projected from the passes alone, or five to seven minutes from these cold runs by their entities, against 12. Nobody has measured that, so it is too early to delete. |
| **Keep the switch, off** | Its costs are the code, and the time of its tests. If a store of full size shows no gain of several times, remove it. |

## The roofline

A small job must look up its names, read a few chunks and pass about ten barriers, which is 3 s. The reading is there: 0.9 s. All the rest is work on rows that did not change.

## Wrong guesses

- **Reading is nearly all of a cut, so skipping it gains nearly all.** The old build drops a link that closes a cycle while it reads, so its reading had already done much of the joining. The table's first pass must do that again, for every pair. And 100 million links of `Desk` repeat a pair only about five times.
- **A window of time is a cut by age.** Its end bounds it, but that reach has half of all links on average. Such a job now lists its names.
- **The simulation's seeds would test the forgetting.** They had no cut by name, and one hour. They passed at once, and showed little.

## Next

1. Stop rewriting what did not change, as [the other entry](solving-over-anchors.md#next) describes. Until then the table should stay off.
2. Measure a store of full size, and a cluster. Each replica also copies the table.
3. A job that the table cannot follow loses it, and jobs that come more often than a fold takes keep it from coming back. Aging's cuts by sender are such jobs. An entry with the newest arrival would follow those.
4. List only the names of links that are witnesses. That would shrink the reach of a sensor's old hour to a few pairs.
5. Views do not use the table.
