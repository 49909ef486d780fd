# The check of the promises before the release of 0.3

Backups to a store, restores, hunters, the question log and the views' loans of memory were the newest code, and only their authors had tested them.
Someone who wrote none of it recorded what clients sent and got while nodes failed, and held that record against a new model: a table of links and a plain union-find.
**No run found a loss or a wrong answer.** The scripts are not in the repository. [The earlier checks](checks-0.3.md) cover alerts, listings and upgrades.

## The promises

| Promise | How it was checked |
|---|---|
| Acknowledged links count once. Answers are exact and fresh, in views too, and cuts are final. | Every `summary`, `group` and `connected` answer is compared with the model. Of three views, one has most links, one reads a tag, and one is refreshed every 25 s. Old batches are sent again. |
| Holds bind cuts. | Up to three cuts, taggings and mutes wait at once. `dropped` and `held` must be exact. |
| A backup outlasts faults, and each can be restored or deleted by itself. | A fault follows the order of each backup. Meanwhile shards are added, and older, newer and running backups are deleted. |
| A backup has exactly the graph of its watermark. | It is restored into a cluster of another size, with two faults. Every field of every link is compared, and so are the summary and the groups of 10,000 names, in the graph and in each view. A cut by tag must then count exactly. |
| A restore gives no partial answer, and sensors may send meanwhile. | A client asks throughout. In every second restore, links are sent and more shards are requested. |
| Holds, mutes, views, owners and tokens come back. | They are read or used. An expired token must stay expired, and a hunter must keep its prefix. |
| `purged` is true of the disks. | A fifth of the links have a unique name. All data files are searched for them, also inside zstd frames. |
| A full backup, once the others are deleted, leaves no dropped link in the store. | The same search must find exactly the surviving names, and no file of another backup. |
| The store and the logs hold no secret. | They are searched for the store's secret key, the sign-on secret and every token's secret. |
| A hunter changes only its own things, and owns at most two views. | Nine forbidden requests are repeated through the faults. Four creations of a view race on random nodes. |
| A token works until it expires, and can be given more time. | Random nodes are asked around that moment, with a tolerance of one second. |
| The question log has every question. | Each of a viewer's answers needs its line, unless its node was killed within two seconds. |

## The runs

They had eight cores of a machine whose load was 4 to 260 on 32 cores, and the nodes started cold. So the times say little about speed. Each run's seed is its number.
The S3 store was SeaweedFS. A power cut struck all nodes, and tore their unsynced writes with the harness's `PowerCut`.

| Run | Commit | Nodes, store | Faults under load | Links, in millions | Answers | Jobs | Restored, of those kept | Result |
|--:|---|---|---|--:|--:|--:|--:|---|
| 1 | `e096a6ed` | Four, S3 | Kills of the controller and the store, wipe, partition, power cut, old disk | 0.7 | 4,073 | 75 | 1 of 4 | **Failed** by a mistake in the script, which looked for a watch's owner in the wrong reply. All before that held. |
| 2 | `e096a6ed` | Four, folder | Kill, wipe, pause | 8.1 | 208 | 1 | 2 of 2 | Held. |
| 3 | `e096a6ed` | Five, S3 | Partition, wipe, pause, kills of the store, the controller and all nodes | 0.7 | 3,438 | 51 | 1 of 4 | **Failed** by a mistake in the script, which misread the list of holds. All before that held. |
| 4 | `691da7e2` | Five, S3 | As in run 1 | 0.7 | 3,633 | 50 | 4 of 4 | Held. |
| 5 | `691da7e2` | Six in three zones, folder | A zone killed, a zone wiped, power cut, partition | 0.6 | 887 | 10 | 3 of 3 | Held. |
| 6 | `691da7e2` | Four, folder | Kill of the controller, pause, wipe | 5.3 | 271 | 4 | 1 of 1 | Held. |

The restores went into one, three, four or five nodes. They met kills of one node, of all and of the store, and wipes, pauses, partitions and power cuts. One restore had ended before its second fault.
Every comparison of a listing caught a planted tag, and the last search of the disks found every name that should survive.

Runs 2 and 6 offered 150,000 and 60,000 links a second, to overload the views. They compared counts and groups, but left out the listing of links, the searches for dropped names, sign-on, and the clients that try hunters and expiry.

- The two broad views borrowed memory and still fell behind. In run 6 they refused 126 questions and answered 67. Both returned to `building`, and were exact afterwards.
- In run 2, a cut that was ordered at about a million links took 105 s, through three faults. It took effect only as the load ended. The nodes then held 6 GB, with a view's build under way.

The referee, an outside judge, found no violation in its four runs.

| Workload | Commit | Nodes | Links, in millions | Links a second | Answers | Cuts | Faults | Longest time without a fresh answer |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Long chains | `e096a6ed` | 4 | 1.5 | 50,000 | 10,813 | 1 | 0 | 0.4 s |
| Pairs | `e096a6ed` | 4 | 1.5 | 50,000 | 11,119 | 1 | 0 | 0.4 s |
| A burst | `e096a6ed` | 4 | 3.0 | 60,000 | 15,783 | 1 | 1 | 1.3 s |
| Every fault in turn | `691da7e2` | 5 | 4.0 | 30,000 | 32,416 | 5 | 5 | 17.6 s |

## What was not checked

- **Any commit after `691da7e2`.** Later ones changed, among other things, the id of a restored tagging's hold, the owners of older watches and the version in a backup's header.
- Backup policies and their `keep`, `restore --check` and `--resume`, damaged backups, and a backup after `trust-disk`.
- The restore of mappings, assets, realms, webhooks, policies and the audit log.
- Signing in, sessions and shutting out. Sign-on was only set up, against a mock provider.
- Alerts, full disks, failed syncs, wrong clocks, one-way partitions and TLS.
- Stale answers, of which there were only a handful, and fingerprints on the disks, since the search finds only text.
- That a view is built again because it stays behind. The record does not tell that from a view that was late for a cut.

**Next.** Run a backup policy every few seconds through the same faults, so that deletions race with a long chain of backups.
