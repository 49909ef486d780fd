# The promises of 0.4, checked against a record

- **Decision:** someone who wrote none of the code recorded what clients sent and got back while real nodes failed under load, and compared that with a model.
- **Stands:** yes.
- **Evidence:** eleven records, on an overloaded machine, so they judge answers and not times. One bug lost links under a hold, and is fixed. No answer about the graph was wrong.
- **Repeat it:** the recorder is not in the project. `python3 checker local` is the nearest thing, and knows none of the new routes.

## The method

Producers sent new names, old names, hubs, repeats and late times. The model replays the acknowledged batches and the jobs in the order of their watermarks, with its own union-find.
Each node had 4 MiB for the forest, so that eras end often.

A job builds the forest again, and so hides what a fault did to it. Five runs therefore had no job between their start and their last check. Every run ended with a lookup of every name in the live forest.
The feed tells each name's key. So where an export's cursor was followed, a group's id was compared with the least key of its members, and not only with earlier answers.

| Commit | Nodes | What was special | Links | Answers | Faults | Rounds repeated | New terms |
|---|--:|---|--:|--:|--:|--:|--:|
| `75514267` | 5 | No jobs; network faults | 227,000 | 1,608 | 13 | 23 | 12 |
| `75514267` | 3 | Jobs and views | 75,000 | 1,075 | 6 | 19 | 11 |
| `bddd6aeb` | 16 | No jobs | 452,000 | 2,157 | 8 | 34 | 10 |
| `bddd6aeb` | 3 | Jobs | 201,000 | 2,491 | 7 | 10 | 7 |
| `83747aca` | 5 | Jobs, views, new shards; network faults | 263,000 | 1,619 | 20 | 55 | 48 |
| `83747aca` | 3 | Jobs on the table of pairs | 308,000 | 3,126 | 6 | 16 | 3 |
| `c86e61f8` | 32 | No jobs; reserved nodes | 623,000 | 4,710 | 13 | 27 | 12 |
| `c0bd92b2` | 5 | No jobs; wiped disks; network faults | 342,000 | 2,539 | 27 | 36 | 24 |
| `7fa29ba5` | 5 | Jobs, views, new shards; network faults | 267,000 | 2,154 | 27 | 71 | 51 |
| `7fa29ba5` | 5 | Jobs on the table of pairs | 332,000 | 3,816 | 9 | 25 | 8 |
| `7fa29ba5` | 5 | No jobs; late bytes | 400,000 | 1,371 | 24 | 42 | 35 |

The last two columns count lines in the nodes' logs. Faults were kills and pauses of the head, the builder and the controller; a second fault within 2.5 s of a first; planned stops and rolling restarts; and kills of two or all nodes.
Of the faults, 26 were series of eight freezes, from 50 ms to 5 s, some overlapping. A proxy between the nodes made partitions, deaf nodes, broken connections and late bytes.

**The run on 32 nodes is judged only in part.** The recorder's own time limit ended it after the lookups, and before it had read back the links and the last alerts. Its answers were all right, among them 434,000 names, and every member of a group of 210,000.

## The promises

| Promise | How it was checked | Count |
|---|---|--:|
| An answer is exactly the graph at its watermark, in views too | Each answer against the model, with members, trees, paths, summaries and histograms | 26,666 answers |
| A group's size is exact, and its id is its least key | Lookups, listings, alerts and the rows of exports | 5.9 million |
| An acknowledged link is kept, a batch counts once, and nothing joins a watermark that was seen | Retries at other nodes, and a last reading of all links | 2.9 million links |
| Answers are fresh, never below `min_watermark`, and never from before a finished cut | The times of all requests and replies | Every answer |
| Jobs are not lost, end once and in turn, and count exactly; holds cancel cuts and spare links | The model's own counts, and the audit log | 189 jobs |
| The same on the table of pairs | Cuts and mutes by name, age, sensor and tag, and liftings. Shards were read 334 times for changes alone, and three builds fell back to all links. | Two runs, with 95 of those jobs |
| An export has each entity once, at a fresh watermark, with right checksums | CSV, and Parquet as DuckDB reads it | 34 exports |
| A node's loss only delays an export, also to S3 | A node, five times the controller, was killed or frozen as the first file appeared in SeaweedFS. Four times a cut followed. Names had quotes, commas and 500 bytes. | 7 exports |
| The feed gives exactly the groups at a page's watermark; its cursor survives faults, and no cut | A mirror against the model | 439 pages |
| A watch on an entity's group is true, follows its last alert, and ends at the last state | Each alert at its watermark | 7,477 alerts |
| Each large group alerts once, and before a cut or mute hides it | Each alert, and all large groups before each such job | 1,123 alerts |
| Other alerts are true, numbered, neither lost nor repeated, and posted in order | One alert for each time that a name matches | Every alert |
| `since`, `link` and `history` go by the links' times | A search by earliest time. 57 searches for `since` were too large to judge. | 888 and 862 answers |
| No cut drops what a hold misses | A request or a new token stated a site, while three nodes took cuts of everything. The controller was killed or frozen eight times, and seven tokens were revoked. | 14 sites |

Seven mistakes were planted in a record, one at a time, and each was caught: a size, an id, a repeated row, an emptied page of the feed, an event, a `since` and a `was`.

## Findings

- **A hold that had been mended for one site missed the next, and a cut dropped its links.** It needed no fault. The watches' rule, that an address which is named at one site is not sought at others, was applied to holds. So the remedy that the refusal gave turned the guard off. [It is fixed](renamings.md), and the last row above is from after that.
- **A revocation could hide one of two misses.** That was found by reading, and is fixed too.
- **A long range of ordinary seeds would have failed,** for lack of events that only the seeds with watches on groups bring. They are no longer demanded there, and nothing demands them elsewhere yet.
- **A frozen node can leave a file behind a finished export.** Once, it wrote its `shard-0001.json` on waking. No stray part was seen, but nothing seems to prevent one from an earlier attempt, and the guide's `*/*.parquet` would read it. The manifest's list is safe.
- **An export can fail beside frequent jobs.** Two did, after three new beginnings, as the guide says.

## What went wrong in the checking

- The first two runs on jobs never used the table of pairs, though it was turned on: it needs three links for each entity. Only the nodes' logs showed that. Later runs repeat few pairs unevenly.
- The recorder was written for 0.3.1, and at first sent no `If-Match` and declared no tags. The first two records therefore have refusals, and two cuts that rightly failed.
- The judge dated a batch by its first reply, which is wrong if it is sent twice at once.
- It also demanded alerts on large groups before a cut that dropped nothing, before a mute in a view, and between jobs that took effect together. None of those hides a served graph.

## Changed tests

These were read, and not run against planted faults.

| Test | Verdict |
|---|---|
| `GroupWatchJudge`, after seed 9500017 | Right: the first of several jobs that changes the sizes is judged at the last graph that was served. It has two gaps. An entry `watches.passed` excuses every watch, not only those that it names, and nothing limits how often that happens. |
| `DiskRoomTest` | As strict, for a new rule. The old case must now wait, and two cases are new. The credit's test has a narrower bound for its disk. |
| `DirectoryReconcilerTest` | Its disk grew from 3,000 to 4,500 bytes, as that rule needs. No case shows that a partition, like a shard, must wait at 3,000. |
| `RenamingGuardTest` | Stricter. Two cases now give `corp` to a realm, which the new rule for later watches needs, and a new case has the other side. |
| `EarlyElectionTest` | Stricter than with three tries, and weaker than its first form. It times the leader's calls and not the machine. So it is skipped, and does not fail, if a fault in the code keeps the leader from calling the third member. |
| `BuildRecoveryTest` | As strict. It counts generations from the one that served, so that the table's test can share it. |
| `Shape` | About half of all seeds now keep a table of pairs. So the default setting gets half as many runs as before. |
| `Replies` | It accepts that the fields of watches on groups are absent. Otherwise as strict. |
| `CheckpointTrackerTest` | Deleted with its class. No unit test took over its two cases by name. |
| `KillIT`, `FollowedNamesIT`, `ConsoleFeedsIT`, `LargeClusterTest`, `HomeRelayTest`, `.ci/run`, the rest of the simulation | They only gained cases, faults or seeds, or follow new signatures. |

## Not covered

- Rates above about 3,000 links a second, large forests, TLS, zones, and real machines.
- Network faults, jobs and views on 16 or 32 nodes. Those two runs were also before the last changes to the rounds, among them the collector of large clusters.
- Power cuts, damaged files, hung or full disks, older disks, wrong clocks, backups, and an upgrade from 0.3.1, beside the new takeovers.
- What the disks hold after a purge, the table of pairs included. Only the flag `purged` was checked.
- The rows of an export of a view with `now`, the time between a watch's alerts, `limited`, and `watches.passed`, which never came.
- Holds that miss a realm or a table's title.
- `GET /v1/changes` and views of new pairs, which are not built.
