# The promises of 0.4, checked against a record

- **Decision:** someone who wrote none of the code recorded what clients sent and got back while real nodes failed under load, and compared that with a model.
- **Stands:** yes.
- **Evidence:** eleven records, on an overloaded machine, so they judge answers and not times. One bug lost links under a hold, and is fixed. No answer about the graph was wrong. [A second check](#the-second-check) found no loss and no wrong answer, and one stop, which is fixed.
- **Repeat it:** the recorder is not in the project. `python3 checker local` is the nearest thing. Of the new routes, it knows only the feed of changes.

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

## Not covered by the first check

- Rates above about 3,000 links a second, large forests, TLS, zones, and real machines.
- Network faults, jobs and views on 16 or 32 nodes. Those two runs were also before the last changes to the rounds, among them the collector of large clusters.
- Power cuts, damaged files, hung or full disks, older disks, wrong clocks, backups, and an upgrade from 0.3.1, beside the new takeovers.
- What the disks hold after a purge, the table of pairs included. Only the flag `purged` was checked.
- The rows of an export of a view with `now`, the time between a watch's alerts, `limited`, and `watches.passed`, which never came.
- Holds that miss a realm or a table's title.
- `GET /v1/changes` and views of new pairs, which are not built.

## The second check

Somebody else, who also wrote none of the code, took up that list, the upgrades and the scripts of older bugs. The machine was overloaded again, by up to seven times, so the times below say little.

### The records

*Checker* is `python3 checker local`. The other records are from a recorder that is not in the project, and that also has views, backups, exports and faults of disks and networks.
A power cut takes back unsynced writes and names, and tears pages. *Beside a takeover* means that the head or the builder was killed or frozen, and that the second fault came within a few seconds, often at its successor.
The recorder's runs end with a lookup of every name in the live forest, a cut that builds it again, and a reading of all links.

| Commit | Nodes | What was special | Links | Answers | Faults |
|---|--:|---|--:|--:|--:|
| `06002e57` | 5 | Power cuts, also aimed at a sync or a rename; hung and crawling disks; jobs, views, backups, exports | 105,000 | 2,507 | 7 |
| `06002e57` | 5 | Full disks on one, two and all nodes; failing reads; damaged files; jobs, views, exports | 114,000 | 2,428 | 6 |
| `06002e57` | 5 | No jobs; power cuts, hung and older disks beside takeovers; exports | 96,000 | 1,242 | 9 |
| `06002e57` | 5 | From `e6416afd` one node at a time, one back, and the finalize, among other faults; jobs, views, backups | 104,000 | 847 | 12 |
| `06002e57` | 5 | Quotas of three tokens; power cuts, wiped and older disks, network faults | 102,000 | None | 16 |
| `06002e57` | 16 | Ten kinds of network fault; jobs, views, new shards, exports | 125,000 | 1,359 | 19 |
| A draft of `e16569f5` | 5 | Checker, with the feed of changes | 819,000 | 4,743 | 7 |
| The same | 5 | The feed in views; power cuts, older disks, partitions | 86,000 | 775 | 16 |
| The same | 5 | Checker, at up to 75,000 links a second. **It stopped for 152 s.** | 10.5 million | 1,332 | 5 |
| With `43bb66f6` | 5 | Checker, at up to 46,000 a second; heads and builders lost | 5.0 million | 1,690 | 7 |
| `80a7903c` | 3 | Everything at once, with wrong clocks and damaged files | 214,000 | 4,477 | 33 |
| `80a7903c` | 5 | No jobs; full disks, long losses, faults beside takeovers | 210,000 | 5,959 | 21 |
| `12a1c07b` | 32 | Network faults, and faults beside takeovers; mutes, taggings and views. Holds cancelled every cut that would have dropped links. | 126,000 | 4,067 | 24 |
| `12a1c07b` | 16 | Checker, with 21 cuts | 1.8 million | 17,705 | 7 |
| `e40fdd6f` | 32 | From `e6416afd` one node at a time, one back, and the finalize, beside jobs; then kills and pauses | 282,000 | 30,721 | 9 |
| `ea139c3b` | 5 | Power cuts, hung and older disks beside takeovers; network faults; jobs, views, new shards, backups, exports, the feed | 168,000 | 2,680 | 20 |
| `994855bf`, the release | 5 | Checker: lost heads, builders and controllers, a wiped and an older disk, and a kill of all | 956,000 | 4,929 | 6 |

Three more ran the checker as CI does, and passed. Three mistakes were planted in the record of `ea139c3b`, and each was caught: in a step of the feed, in an export's rows, and an emptied page of links.

### The promises

The list is [promises.md](../docs/promises.md), with the guides that it names, and the brief. No record broke one of these.

| Promise | How it was checked |
|---|---|
| Saved links are kept and count once; answers are exact, fresh and final, in views too; jobs end once, in turn, with exact counts; holds; alerts; group ids | As in the first check, in every record |
| A cut spares what a later tagging protects | The model applies the taggings that a cut lists. That happened twice in the recorder's runs. The checker works them out itself. |
| They hold through power cuts, and hung, full, damaged and older disks | The records above. Under a hung disk, only its own node may stop. |
| A full disk refuses, and a job that does not fit changes nothing | 429s, and two liftings of mutes that failed and left their mutes in force |
| A backup holds the links, tags and mutes of one watermark | Each backup's count. The last of a run and one other were restored, and read back link by link. |
| An export has each entity once, and its feed gives exactly the groups | 49 exports in CSV, of the main forest and of views, and a mirror at each page's watermark |
| The feed of changes has each new group once, in steps that never overlap or change; a cut replaces earlier steps; one lost node causes no `rebuild` | Each record's `size`, `was`, `added`, links and ids, and the times between steps. This is now in the checker, as `CHANGES`. |
| Aging drops only links that are past the retention, not tagged, and behind a whole quota of their own token | Nine cuts of 57,000 links, by their predicates and by the links that were left. The two tokens within their quota lost none. |
| Alerts on groups are true | Size and id at the alert's watermark |
| The cluster recovers with no operator | It had to be `whole` before the next fault of a machine, and at the end. |

### Upgrades

- `bin/try-upgrade` passed from `e6416afd` to `06002e57`, and again to `ea139c3b`. It changes five loaded nodes one at a time, each with a cut under way, takes one back, and finalizes during a cut.
- 32 nodes did the same under a light load, in one of the records. The finalize moved three of the controller's members, and no fresh answer was away for over 3.9 s.
- The tests open the folders and a backup of every release: `UpgradeIT` those of 0.1, and `CrashUpgradeIT` those of 0.2.0, 0.2.1, 0.3.0 and 0.3.1. `DeskUpgradeIT` adds the last two's backups in a store.
- All five were also built, and tried by hand on `06002e57`: `2b18123`, `35e789e`, `643a8835`, `1db0d386` and `e6416afd`. Each filled three nodes with over 100,000 links, ran jobs, made backups, and was killed during a cut. The folders and every backup gave exactly the same links, tags, groups, mutes and holds.

### The scripts of older bugs

All 274 ran on `06002e57`. None showed its bug, 238 passed as they were, and 36 gave no verdict.

| Scripts | Why they gave no verdict | Then |
|--:|---|---|
| 13 | They lacked Kafka, Elastic's clients or rsyslog. | They pass with them. |
| 10 | They set aging by a disk's fill. | They pass with a quota. `backdated-flood…` does not reach its trigger, since aging waits for the time to be confirmed. |
| 7 | They lacked a step from the changelog: a site, `If-Match`, columns or a default format. | They pass with it. |
| 1 | `short-realm-and-unstated-site…` is refused its second token, which it counts as a fix. | Its other two cases pass. If both tokens state the same site, their hosts join, as they should. |
| 1 | `clients-forget-watermarks…` got 413. | It passes with batches of a million links. |
| 1 | `power-cut-in-a-snapshot-install…` waited in vain for its snapshot, at a load of 200. | It passed unchanged on a second run, and reached its trigger. |
| 3 | They cannot reach their triggers. | [Tests keep their checks.](changed-tests-0.4.md#the-scripts-that-first-showed-older-bugs) |

Three of the 238 passed only because their set-up was refused: two with aging's old options, and a million watched names without `If-Match`. They pass with the new forms too.

### Findings

- **One lost head stopped all fresh answers for 152 s.** The new head's stages never retired, until the controller began a new ring epoch after a minute, and 3 million links were replayed. That is the stop that `43bb66f6` fixed meanwhile, by its signs. With the fix, seven such faults cost 0.2 to 10.5 s. Only the record with a high rate showed it.
- **A step of the feed shows its links' present tags,** so it differs when it is read again after a tagging. The guide now says so, and the checker leaves tags out of that comparison.
- **One node's loss can leave a gap in the feed,** an `overflow`, while the ring catches up. That happened in both records with high rates, and once in another. [The known issues](../docs/known-issues.md) list it, and the checker accepts it.
- **A view's feed once had a gap called `mute`,** though mutes do not apply to views. A gap claims nothing, so only its reason is off.
- **Between an upgrade's start and its finalize,** a cut fails if it would drop a tagged link and spares a tag that no link has, and the tag cannot be declared yet. It changes nothing. Finalize, declare the tag, and cut again.

### What went wrong in the checking

- The first record of quotas "held" with no cut at all: its tokens had a role that may not send. The judge now demands cuts.
- The checker's first form let a skipped step pass, if another reply had shown that step. Its self-test caught that.
- **No record showed the feed's one wrong answer.** A step could miss merges when only a part of a round had reached the builder. The simulation found that, and `e40fdd6f` fixed it. Eight records had read the feed before then.
- The first record took a restore's exit code of 1 for a failure. It only says that a webhook is not in the backup.

### Not covered

- Real machines, TLS, zones, 64 nodes, and rates above 75,000 links a second. The threads that preempt need a machine of one core, so no record had them.
- The table of pairs, which is off by default. The first check had it.
- Quotas on a disk that is over 80% full, and answers during aging. Scripts cover the first without faults.
- Exports as Parquet or to S3, which the first check had. Exports and the feed of a view with `now`.
- Which records a full step keeps, `expired` gaps, and whether each `overflow` was due.
- That no alert on groups is missed, which only the simulation and the first check judge.
- Two disks lost at once, an accepted gap, and what the disks hold after a purge.
- The scripts of older bugs ran only on `06002e57`, apart from four on a later commit.
- The last changes for large clusters, after `e40fdd6f`: views that rest, no replay for a slow node, and questions that wait at the gateways. The records after that commit have five nodes, and `bin/try-upgrade` last ran on `ea139c3b`.
- The stop that [the hard day](the-hard-day.md) met on 64 machines. No record here had a load that could show it.
