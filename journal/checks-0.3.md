# How the promises of version 0.3 were checked

- **Decision:** Someone who wrote none of the code lists the promises, records what clients send and get back while nodes fail under load, and checks the record.
- **Stands:** Yes, for the commits below. The check must be repeated after later changes.
- **Evidence:** Tests, in the recorded runs below.
- **Repeat:** `python3 checker local --dir /tmp/check` covers the older promises and muted alerts. The five scripts that made these runs are not in the repository.

## The problem

The tests of a feature share its author's reading of the promise, and most of them apply one fault to a quiet cluster.
Version 0.3 changes how alerts, retries, late changes and older disks are handled, so those needed a check from outside.

## The promises, and how each was judged

| Script | Promise | Check |
|---|---|---|
| General | Everything under [What always holds](../docs/promises.md#what-always-holds), and the promises about webhooks, tokens and the audit log. | A model gives the graph at each watermark. Fourteen kinds of question, all jobs' counts and the final links are compared with it, while machine and network faults overlap. |
| Watches | A watch without targets sees muted links. No alert is false, lost or repeated, and alerts keep their numbers, without gaps. | The model gives the spans of watermarks in which a stored link has each name. Each span must have exactly one alert, while cuts, taggings, mutes and unmutes follow each other. |
| Watches | Changing a watch loses no alert. | A second watch swaps 150 of its 600 names every few seconds. A span needs an alert if the name was certainly watched during it. |
| Watches | The folders of 0.2.1 open whole, with their jobs, holds, watches and producers. | The same load begins on 0.2.1, and its clients keep sending through the upgrade. A cut is ordered just before the stop, and the controller's leader is killed just after the start. Every link, tag and job count must match the model. |
| Producers | A retry counts once and gets its first watermark. Another body gets 409. No new name is refused. | Names are added until every node has producers on disk. During the faults, 250 clients add names, send further batches and retry old ones. Every summary must count exactly the batches up to its watermark. |
| Revisions | A change with `If-Match` never undoes a newer one. A 412 changes nothing, and a retry with its `Idempotency-Key` succeeds. | Three writers race on each of a hold, a policy, a watch, a realm and the webhook prefixes. They abandon requests and replay old ones. Only one change may win each revision, and the lone writer of another hold may never get 412. |
| Revisions | No two realms have one name. A site scopes private addresses, and a token's site cannot be overridden. | Every 2.5 s, eight senders at three sites race with four realms that share a new first label. Each stored logon must have its own realm's name and its own site. |
| Witnesses | The cluster refuses after a rollback that a reachable node can see, and says why. | Of seven nodes, first two and then all five of the controller's members return on snapshots that keep their inodes. For 35 s no node may answer or save. |
| All | Witnesses never stop a cluster after ordinary faults. | The cluster must become whole after each fault, with no operator. |

## The runs

Two clusters shared four cores, so the nodes were saturated and the times say little about speed. Most faults in the watch and revision runs struck the controller's leader.
A seed fixes the order of the faults, but not their timing. Two more runs were started by mistake and stopped within seconds, before any fault.

| Run | Commit | Script, seed and nodes | Size and faults | Result |
|--:|---|---|---|---|
| 1 | `b05c126b` | General, 1, five | 114,716 links, 4,430 answers, 19 jobs; 18 machine and network faults | **Failed** on eight checks of alerts, because the model was out of date. The same record passes with the corrected model. |
| 2 | `b05c126b` | Watches, 1, three | 3,000 names, 45 jobs, 6,361 alerts, of which 3,914 were about muted links alone; three kills, two pauses, a snapshot | Held. |
| 3 | `b05c126b` | Upgrade, 1, three | About 130,000 links; all nodes killed for the upgrade, then a kill and a wipe | **No verdict.** The script's last request had an unknown parameter. |
| 4 | `b05c126b` | Producers, 1, three | 293,413 producers, 62,681 retries, 8,000 other bodies; two wipes, a copied folder, a kill, a pause, and two kills of all, one with a snapshot | Held. |
| 5 | `b05c126b` | Revisions, 1, three | 1,222 changes, 396 logons; two kills, three pauses, a snapshot, a wipe, a kill of all | **Failed** on a check that was too strict. The writers of the watch also misread a reply and stopped. |
| 6 | `b05c126b` | Upgrade, 1, three | 136,926 links, 34 jobs, 6,227 alerts; the faults of run 3 | **Failed** on alerts that 0.2.1 lost or repeated before the upgrade. The same record passes once that release's known behaviour is allowed for. |
| 7 | `b05c126b` | Watches, 2, three | 250,000 names, 1.5 million links, five jobs, 6,013 alerts; four kills, two pauses | Held. The longest job took 84 s. |
| 8 | `b05c126b` | Witnesses, 1, seven | Two snapshots, with links sent after they were taken | **Failed,** and was stopped by hand. The controller refused and then recovered, but a shard had lost links. |
| 9 | `b05c126b` | Revisions, 1, three | 1,351 changes, 466 late replays, 434 logons of 230 realms; two kills, three pauses, a snapshot | Held. |
| 10 | `4dcb4a34` | Witnesses, 1, seven | Two snapshots, and later five; between them all nodes were killed twice, with the leader lost once and on a snapshot once, and there were pauses and a snapshot | Held. No request of 14,266 was answered during a rollback. After kills of all nodes, links were saved again within 34 s of the restart. |
| 11 | `4dcb4a34` | Watches, 3, three | 250,000 names, 20 jobs, 2,752 alerts; two kills, two pauses, a snapshot, a kill of all | Held. |
| 12 | `4dcb4a34` | Upgrade, 2, five | 115,843 links, 12 jobs, 2,817 alerts; an orderly stop for the upgrade, then a kill | Held. |
| 13 | `4dcb4a34` | General, 2, five | 51,422 links, 1,389 answers, 11 jobs; 11 machine and network faults | Held. |
| 14 | `4dcb4a34` | [The checker](../checker/README.md), 1, five | `--seconds 60 --rate 4000 --copies 1 --faults kill,wipe,old_disk`; 443,097 links, 2,085 alerts | Held. Two replies took up to 5.5 s, which is a known issue on saturated nodes. |

## What was found

No run showed a wrong answer, or a loss within the stated limits.

**The documents said too much about two snapshots (run 8).** They said that nothing is lost if the member with the latest disk returns before an election.
That is true of the controller. But one shard had acknowledged links on the two rolled-back nodes alone, so it elected no leader, the status said so, and the forest could not be rebuilt.
This is the limit [One loss at a time](../docs/promises.md#where-a-promise-stops). Run 10 sends no links between those two snapshots and the rollback, so that it stays within that limit.

**Three checks were wrong, and were replaced.** A second model read parts of the replacements, and found that they match the promises. It noted that the check of revisions skips reads that got 404.

- The general model still hid muted links from a watch without targets (run 1). It now matches such a watch against all stored links.
- I assumed that an `ETag` always comes with the same content (run 5). A node reads the revision first, so a read that overlaps a change can show the new content with the old `ETag`.
  That is safe, because a change from such a read gets 412. The check now allows it only for changes that were not yet acknowledged, and also demands that only one change wins each `ETag`.
- The upgrade's check held 0.2.1 to the new promise (run 6), and found 481 lost alerts and 726 spans with repeated ones. That shows that the check can detect both.
  It now demands an alert for each span that lasts beyond the upgrade, and allows a repeat only if a mute had hidden the name under 0.2.1.

## What was not checked

- Views, zones, growth of shards, `dry_run` and patterns in watches were not built yet.
- A kill leaves unsynced writes in the page cache, so no run had a real loss of power. None had damaged files, full disks or TLS.
- The load was some hundreds of links a second, or up to 2,000 batches a second for producers. The largest history had 1.5 million links, so no search for muted names took minutes.
- No run lasted long enough for producers to expire, and none reached the limits on producers, realms or the age of an `ETag`.
- Revisions of jobs, tokens and nodes, moving a realm's name, and confirming the time were not tried.
- Upgrades from 0.1 and 0.2.0, replicas that differ at the upgrade, rolling upgrades and backups were not tried.
- A witness that returns late, `trust-disk`, and the growth of a cluster of one were not tried.
- All clients spoke HTTP directly. The command, the libraries, the console, `send --follow`, Kafka, tables, aging, and logs other than Zeek's logons were not used.

## Other runs on the merged changes

The machine was overloaded for most of these, at a load of about 100 on 32 cores.

| Run | Commit | Result |
|---|---|---|
| `bin/test` | Just before `078e7afc` | Three unit tests failed. A hold spared a user's cut that selects nothing, and a malformed message threw the wrong exception: both were fixed. The third lacked aging's retention. |
| 155 scripts of earlier bugs, with `--columns` and `kafka --init` added where the changelog asks for them | `078e7afc` | None showed its bug, and three gave no verdict. One states no retention. One found [that watches stalled while a node was away](watches-see-muted-links.md). In one, draining a node under failing syncs ended with an error that was not recorded. A second run, made to record it, passed, so that is unexplained. |
| The first 20 classes of long tests | `078e7afc`, or just after | Four tests failed. `CutStepsIT` met the same stall. `SmallDiskIT` found [the ballast back too soon](disk-ledger.md). `ScrubIT` tried to damage a file that had just been trimmed, and `PoliciesIT` used a malformed token; those two tests were mended. |
| The other long tests, and those four classes again | `34e18ddc` | Passed. |
| `.ci/run` | `8ba5753d` | Failed in `DemoIT`, which did not expect the arrows in a path. It was mended. |
| Seeds 1 to 3,000 of the simulation | `8ba5753d` | Seeds 2055 and 2582 failed. A witness had seen only a new leader's first entry, which has no round, so it did not object, and older disks elected a leader without that entry. A member that stands for election now compares entries too. All seeds then passed. |

## What the fixes cost

Eight nodes of 0.2.1 and of the new code took the same load alternately, three times each, on a quiet machine and from a cold start. No answer was wrong.

| | 0.2.1 | New |
|---|---|---|
| A scan of 20 million links at full speed, one core a node (`078e7afc`), in 1,000 links a second | 427, 582, 577 | 608, 498, 598 |
| Its CPU, in µs a link | 17.4, 13.6, 13.6 | 13.3, 15.8, 13.4 |
| 12 million links at 200,000 a second through five faults and five cuts (`4dcb4a34`): the longest time without a fresh answer, in seconds | 12.3, 12.0, 12.2 | 12.6, 13.8, 12.8 |
| Its CPU, in µs a link | 59.0, 59.9, 58.3 | 60.6, 61.0, 59.4 |
| The same with 24 million links (`61a4dd26`): the longest time without a fresh answer, in seconds | 12.2, 13.0, 12.0 | 13.6, 12.9, 12.3 |
| Its CPU, in µs a link | 55.0, 55.3, 52.7 | 56.0, 53.7, 55.1 |

The scan's differences are within its spread. The longest outage grew by about 0.7 s. The witnesses' round before an election is the likely cause, but that was not measured by itself.

## The check of bulk cuts, purges and homes

A second independent check covered the changes after `3a7bd2be`. It used the clients and the model of [the checker](../checker/README.md), with the additions below. Its scripts are not in the repository.

| New code | Promise at risk | Addition |
|---|---|---|
| Bulk builds, homes | Answers and group ids are exact, cuts are final, and a fault fails no cut. | Faults that wait for a step of a build, long chains, self-links, pauses between pages, and cuts and mutes of everything |
| Shared builds, passing taggings | Jobs keep their order, counts, holds and limits. No alert is lost or repeated. | Up to twelve jobs at once, with cancellations, new holds, and mutes that read tags |
| Side files, the filtered and copied index | After `purged`, no disk has a dropped link. | Times that rise, with 3% late links. Some links have a unique name or tag. When a cut is purged, all nodes' data files are searched for those, also inside zstd frames and reversed. |
| Counts for busy names | Neighbours and links are exact. | Three busy names, and listings in order of time |
| Small batches saved together, overload, several threads | A batch counts once, with one watermark. A 429 saves nothing. | Thirty sensors on idle connections, with racing retries |
| All of it | Backups and the folders of 0.2.1 keep everything. | A backup made under load is restored into three nodes and compared with the model. An upgrade happens under load. |

The machine's load was about 200 on 32 cores. Each run's seed is its number. The faults were kills of one node or all, pauses, stutters, empty and older disks, and absences through a cut or beyond `replace-after`.

| Run | Commit | Nodes and settings | Links, in millions | Jobs done | Faults | Disk searches | Result |
|--:|---|---|--:|--:|--:|--:|---|
| 1 | `4f773d76` | Four; restore | 1.0 | 22 | 4 | 7 | Held. The judge first stopped on a wrong file name, and then read the same record again. |
| 2 | `4f773d76` | Three, forest of 8m; upgrade | 1.8 | 15 | 4 | 8 | Held. |
| 3 | `4f773d76` | Four, 8m, homes | 1.7 | 10 | 6 | 4 | Held. |
| 4 | `76f48415` | Three, `cores = 4`; restore | 0.3 | 62 | 6 | 13 | Held. |
| 5 | `76f48415` | Three; mostly busy names | 31.4 | 28 | 10 | 6 | Held. |
| 6 | `76f48415` | Five, 4m, `replace-after = 15s` | 0.7 | 71 | 5 | 10 | Held. |
| 7 | `8cbc8841` | Four, 4m, homes; mostly busy names | 6.1 | 44 | 7 | 13 | Held. |
| 8 | `8cbc8841` | Three; upgrade, restore | 7.6 | 30 | 1 | 10 | **Failed** by a mistake in the script: it sent the new parameter `order` to 0.2.1 twenty times, and got 422. All else held. |
| 9 | `c4ca562f` | Five of 2g; restore | 4.3 | 58 | 10 | 11 | **Failed: an index file kept dropped names after `purged`.** All else held. |
| 10 | `c4ca562f` | Four, 4m, homes; restore | 0.9 | 71 | 7 | 20 | Held. |
| 11 | `1d611e12` | Four, 8m | 1.8 | 33 | 4 | 11 | Held. |
| 12 | `1d611e12` | Three | 0.8 | 22 | 3 | 5 | Held. |

**A kill during a purge left dropped names in a run's late file (run 9).** The purge replaced the run's main file first, and marked it as purged. After a restart, that mark counted for the late file too.
No answer was wrong, because the index is only a hint. To repeat it on `1d611e12`, send one node 100,000 links of which 3% are late, and wait for the index. Cut some links of both kinds,
and kill the node as soon as the main file is replaced. After the restart the cut was `purged`, and the late file still had at least 997 dropped names.
Since `fff2b9f6` the main file is filtered last. That trigger then left no name, and `IndexPurgeTest` has a case that failed before.

In runs 3, 5 and 10, the indexer once warned of a missing late file and said that it would try again. No check failed with it. A race between a merge and a purge is suspected.

The last search of each run found every unique name and tag that should survive. The judge also caught a search from before a cut, and a backup with a wrong watermark, when those were planted.

These runs had no network faults, power loss, damaged files, full disks or TLS, and no build ran out of room. Few batches got 429, so overload was hardly tested.
The search finds text, and not the fingerprints in the forest and its spill files. Only runs 5 and 7 are known to have had stored counts for busy names.

## The check of views, growth, zones and the new watches

A third independent check ran once homes had become the only forest. It used new HTTP clients and a new model: a list of links, with a plain union-find for the graph and for each view. Its scripts are not in the repository.

| Promise | How it was checked |
|---|---|
| No acknowledged link is lost, and nothing joins a watermark that a client has seen. | Every summary must count exactly. At the end, all unmuted links are listed and compared with the model. |
| A retry counts once and gets its first watermark, also after shards were added or its mapping changed. Another body gets 409. | A fifth of the batches race with a copy. Two clients send old batches of about 420 producers again, to any node. Some batches use a mapping that is then replaced. |
| Answers are exact and fresh, in views too. None is from before a finished cut. | Seven kinds of question go to the graph and to four views: one by kind, one by tag, one that is refreshed every 15 s, and one that is dropped and replaced every 25 s. Cuts, taggings and mutes follow each other meanwhile. |
| The watermark determines `view_now`, which never goes back. | All answers of a view are compared. |
| `purged` is true of the disks. | A fifth of the links have a unique name. When a cut is purged, all data files are searched for its names, also inside zstd frames. |
| Alerts are true, numbered without gaps, and neither lost nor repeated. | Seven watches cover names, patterns, `each_neighbor`, targets, and targets in three views. Each span of watermarks in which a name matches needs exactly one alert. |
| An alert's link shows the match, and is gone after its cut. | Old pages of alerts are read again throughout. |
| A cluster outlasts the loss of a zone, also during a cut. | The zone goes within a second of the cut's order. It returns only once the cut is done and a fresh answer has come. |
| A hand-over or a broken connection loses nothing. | Nodes get SIGTERM, once with SIGKILL 0.3 s later. For 15 s, all connections to a random node's peer port are reset every 0.6 s. |

The runs had eight cores of a machine whose load was 40 to 110 on 32 cores, so the times say little about speed. Each run's seed is its number. The forests had 4 to 16 MiB.

| Run | Commit | Nodes | Faults | Links | Answers (in views) | Cuts | Alerts | Result |
|--:|---|---|---|--:|--:|--:|--:|---|
| 1 | `3d7ab2ad` | Six in three zones; 6 to 10 shards | Kill, SIGTERM, resets, pause, wipe; a zone killed, and one wiped | 236,786 | 6,060 (3,942) | 14 | 3,483 | **Failed** by two mistakes in the scripts. All else held. |
| 2 | `3d7ab2ad` | Five; 5 to 7 shards | Upgrade from 0.2.1 after an orderly stop; SIGTERM, wipe, a kill in a hand-over, a kill of all | 159,144 | 4,240 (2,066) | 8 | 1,941 | Held. |
| 3 | `3d7ab2ad` | Six in three zones; 6 to 12 shards | Resets, pause, SIGTERM, kill, wipe; zones paused, stopped, killed, and wiped after an absence beyond `replace-after` | 384,052 | 9,986 (6,431) | 15 | 4,186 | Held. |
| 4 | `3d7ab2ad` | Four; 4 to 6 shards | Resets, two kills, SIGTERM, pause, wipe | 254,312 | 5,167 (3,300) | 4 | 2,396 | Held. |
| 5 | `015022a3` | Five; 5 to 7 shards | Upgrade from 0.2.1, which was killed during a cut; kill, resets, wipe, SIGTERM | 672,476 | 4,475 (2,487) | 6 | 2,229 | Held. |
| 6 | `015022a3` | Five in three zones; 5 to 9 shards | SIGTERM, resets; zones killed, wiped and paused | 235,929 | 4,394 (2,843) | 6 | 2,554 | Held. |

In run 1, the script sent the audit log an unknown parameter, and the model expected muted links in the last listing, which rightly leaves them out. The same listing matches the corrected model.
In both upgrades, 0.2.1 had two watches and a finished cut, and the clients kept sending.

The model caught a lost link and a replaced alert that were planted in run 1's record. It missed a planted disk search, which was older than all links of the cut that it was put after, and caught a later one.
The last search of each run found every unique name that should survive.

After a zone was killed, a fresh answer came within 3 s. A node exited within 3.1 s of SIGTERM. With a zone paused, the longest time without a fresh answer was 7.2 s, or 15.6 s in a view.
Those two figures include the clients' own waits of 7 s for paused nodes.

The referee, an outside judge that replays all acknowledged links, found no violation in four runs. The nodes started cold, without their cache of classes.

| Workload | Commit | Nodes | Links, in millions | Offered a second | Answers | Cuts | Faults | Longest time without a fresh answer |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Long chains | `3d7ab2ad` | 5 | 1.0 | 50,000, of which it took 33,000 | 3,477 | 1 | 0 | 18.2 s |
| Pairs | `3d7ab2ad` | 4 | 1.0 | 50,000 | 3,427 | 1 | 0 | 3.1 s |
| Every fault in turn | `3d7ab2ad` | 5 | 2.4 | 20,000 | 28,513 | 5 | 5 | 12.9 s |
| Every fault in turn | `015022a3` | 5 | 3.6 | 30,000 | 23,467 | 5 | 5 | 20.1 s |

With long chains, the median time from sending a link to an answer about it was 15 s, and with pairs 7 s, without any fault. That misses "within seconds". How much of it the busy machine caused was not measured.

These were not checked:

- Views and watches under more than about 5,000 links a second, so no view was driven to fall behind, miss a cut or fail.
- Exact spans for the watch in the refreshed view. A refresh's watermark is known only from the answers around it, so those alerts were checked against what the answers showed.
- Stale answers in views, since the six runs got only one stale answer in all.
- Fingerprints in the files of forests and views, since the disk search finds only text.
- Partitions, power loss, full disks, TLS, backups, holds, webhooks, `max_alerts`, expiry, changes to watches, paths in order and the built-in mappings.

## What the long tests found after homes and the new watches

| Test | Fault | Fix |
|---|---|---|
| `SmallDiskIT` | A home wrote an era of a job's forest without reserving room, and a full disk stopped the node. | It reserves through its replica. A home without room moves, and the job fails only if no replica has any. No test covers that move yet. |
| `StormIT` | A mute took effect before the watches without targets had been checked. The alert came, but with a watermark beyond the mute's. | A mute waits for them, as a cut does. |

## The margins of the long tests

A whole run at `0b644e34` failed on two tests that usually pass. Its logs are lost, so the causes come from reading the code and from tracing passing runs. Both failed in their set-up, before their faults.

| Test | Cause | Replacement |
|---|---|---|
| `PartitionIT`, a whole ring cut off | It killed the head or the builder up to ten times, until they shared no shard. Only one pair outside the controller does, and eras now move the builder. With the head on node 5, the builder goes back and forth between 6 and 7. | It cuts off all nodes that share a shard with the builder, until the head has left them. |
| `SmallDiskIT`, a cut without room | Its wait for a single journal could end between two full eras. The second then wrote 10 MB while the test measured and filled the disk. | It also waits until the disk's use has not changed for 3 s. |

We then logged each wait that used over 12% of its limit, and the counts that the tests bound. Three to five clusters ran on 14 cores, of a machine whose load was 50 to 200.
Only two waits took over half of their time, and two counts were near their limits.

| Test | Limit | Before | Change | After |
|---|--:|---|---|---|
| `BadNetworkIT`, the slow cut | 120 s | 84 and 102 s, with builds of 46 and 48 s | Each task of a build began with short replies, and took several round trips to lengthen them. It now goes on from the last task's size. | 68 s, with a build of 38 s |
| The same | 6 s for the watches' check | 5.8 s. A miss costs 11 s. | After the rings lagged too much for a freeze, the next one may last four times as long, and not twice. | 72, 78 and 79 s for the cut, on a busier machine. No gain was measured for this change alone. |
| `SlowRingIT`, a quiet batch's refusals against a flood's | 0.5 | 0.31, 0.30, 0.12, 0.30. Single batches got up to 17. | Only a first try could count as quiet, and those came while the queue was still at the shards. A retry now can too. | 0.12 and 0.08, with at most 4 for a batch |
| `SlowRingIT`, saving all links | 120 s | 80 to 90 s in six runs | None. Round trips hold the ring to 12,000 links a second, so a busy machine adds little. | |
| `WatchingIT`, lines in a log | 9 | 9, on a node that led the controller and two shards. A third shard would have failed the test. | A finished base is no longer logged at the usual level. Each refresh of a view had added such a line. | Two lines fewer |
| `FullDiskIT`, bytes on a node | 100% | 69% and 87% | None | |

Three runs failed meanwhile. `WatchingIT` counted the lines of our temporary logging. For some minutes no node could start, because a new request for backups did not name its reply.
And `PartitionIT` and `BuildStepsIT` failed once alerts had the optional fields `path` and `console`, because the oracle demanded every field. It now demands all but those two.

**A wrong guess.** "Moves of the ring: 10" looked like a ring that starts too many epochs. It counted the test's own kills.

**Next.** When two nodes return after a cut, partitions move to them one by one, and each move of a home starts a ring epoch: five in four seconds. Moving them together would need one.
With round trips of 340 ms, over half of the fresh questions during a cut are refused, because two rounds take as long as a question may.

## A review of the changed tests

Someone who had written none of it read each change to an existing test, oracle or checker between `0b644e34` and `6a3f2ada`. The verdicts come from reading, and not from runs on real nodes.

| Changed | As strict? | Why |
|---|---|---|
| `ViewsIT` | Not until `7af2ee22` | `420b1bc9` had left it three nodes, 2,000 links a second, one analyst and no watch. The file is now exactly as it was before. |
| `SmallDiskIT` | Yes | Its set-up waits for the old condition and for one more. The fault and the assertions are the same. |
| `PartitionIT` | Yes | Only the way to a ring that shares no shard differs. The limit of ten moves, the fault and the oracle are the same. `KillIT` covers the kills that the set-up used to make. |
| The oracle's `Replies` | Yes | Only the two new fields of an alert may be missing. |
| `checker/alerts.py` | Yes | It ignores only the same two fields. Neither it nor the oracle judges an alert's path, which is left to `HuntersIT` and `AlertPathsTest`. |
| `ViewCommandsIT` | Yes | Links of one age were meant to have one time, and had it only if they were made in the same millisecond. |
| `RolesTest` | Yes | It still calls every route with every role, and now takes its expectations from the table in SECURITY.md. |
| `RemotePathsTest` | Yes | `s3://` is now valid for backups and restores. The other addresses are still refused. |
| `Forest`, `TinyRing` and `ManyStagesTest` | Yes | They now feed stages with windows, as nodes do. The deleted variants, the reloads from a journal and the resolver's property tested code that no node ran. |
| Three examples in `ShapeTest` | Yes | One seals its stage itself, and one expects three stages for five. The third no longer fixes which page has which link, but demands both links, and no tag on a second page that is not empty. |
| `ForestTest.aRedundantLinkLeavesWithoutTakingRoom`, deleted | No | Put back, it fails: with windows, a builder takes one block for an earlier stage's set even if the join is redundant. No answer depends on that. A new test demands exactly that block, and no join. |

The other changes add assertions or follow new constructors and messages.

Reading the new code found one bug. If a policy's backup had an unfinished tagging, its restore set a hold whose id had a tilde. No route accepts such an id, so nobody could have lifted that hold. `TaggingHoldTest` covers the fix.

Three new tests had races, none of which had been seen to fail. Each now waits for its condition.

| Test | Race |
|---|---|
| `StoreRestoreIT` | After restarting all nodes, it took the first status, which could come from a node that had yet to reach the controller. |
| `SignOnIT` | The console asks only once whether sign-on is offered, and could ask a node that had yet to hear of it. |
| `HuntersIT` | It took the question log's order for that of the replies, but a line is added after its reply is sent. |

**Next.** Only a fuzzer still calls `Bundle.encode` and `Bundle.decode`, so they can go. The rule that a mute waits for watches without targets has no test but `StormIT`.
