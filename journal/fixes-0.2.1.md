# Every fix of version 0.2.1

[The changelog](../CHANGELOG.md#021) has the worst of these, and [each bug has a file](bugs/README.md). Version 0.3 replaced some of the remedies.

## Fixed

**Saving**

- A leader that is cut off during a change of members no longer keeps the old list. With it, a later partition could give two leaders, and lose acknowledged links and holds.
- A follower no longer acknowledges a write while it votes for a node that lacks it. As a short partition healed, that could lose the write.
- A paused node that wakes after its id has gone to a new machine can no longer help to elect a leader that lacks acknowledged links. It exits.
- A crash or power cut in the middle of a log write no longer loses a replica, a shard or a cluster of one. Folders that 0.2.0 refuses for this reason open.
- Only proven damage sets a log aside. A node syncs what its last process left unsynced, and every failed sync stops it.
- A disk of another cluster is refused even if the settings are the same. A disk from before a cluster of one grew no longer replaces that cluster.
- Old copies of two nodes' folders no longer turn the cluster back, nor do they or empty folders follow a leader that was suspended. If most folders but not all are moved by copying while the cluster is down, it waits for `trust-disk`.
- A cluster of one stops if the controller's log lacks a change that its copy of the metadata has.
- A dead leader's late report can no longer make a shard with older disks refuse links.
- A disk from before the growth is also recognized if its node lists no other, provided that one reaches it, and while the second node is still joining, even if that is silent. A cluster of one starts a second later.
- The first node of a grown cluster no longer elects itself while it refills an empty disk, which could overwrite acknowledged links. Nor can a slow sync or a repeated append let a node hold an election by an outdated list of members.
- Copies of a segment that are damaged in different places mend each other. A bad sector in a segment, the forest or the index no longer stops the node.
- `check` also finds a damaged `synced` and missing files of the audit log.
- One failed read of the history no longer makes a cluster of one refuse jobs until it is restarted.
- A damaged vote or leader's log is repaired. The scrub reads logs and segments from the disk, and `check` finds missing files.

**Deleting**

- A sent tag such as `1 day` no longer makes links unreadable or loses an added tag. The upgrade restores lost tags. Such a link also gains or loses what later taggings would have given it, alike on all replicas. Earlier cuts keep their outcome.
- A node whose folder was copied purges all jobs since the upgrade again. A copy that was taken while it ran could bring dropped links back, or lack a tag.
- A cut that may read a tag fails if the tagging before it fails or is cancelled. After a failure, such jobs get 409 until the tagging is ordered again or cancelled.
- A backup lists the taggings that had failed or not ended, and `restore` sets a hold on their links. `restore --resume` brings back no removed watch or webhook and no lifted mute.
- The project's clients say when they sent a change, in the header `Ringstream-Sent`, so that one which a proxy held undoes nothing. `cut` refuses to go by clocks that differ from its own by over ten minutes.
- A delayed or repeated request no longer undoes a newer change, also if a partition held it after its client hung up. Changing or removing a policy cancels its cut.
- A merge of the forest no longer makes a disk read as fuller, which could set off aging. Aging waits until a fill has lasted 3 s, and for the end of a job unless a disk is full.
- Aging samples fairly, limits its cut, waits for the room that other cuts make, and deletes nothing to make room for a flood, however old or large, or one that is backdated over the history or over a large import of an earlier day.
- On a store that it can only sample, aging searches for the days between its samples, so a flood no longer costs a small history.
- `matches` no longer confuses `W` with `[Ww]`, and its Unicode classes have the newer characters, under `(?i)` too. Predicates that mix types get 422, and a job carries its time zone's rules.
- The time is that of most members' clocks, and the status names a node that is over a minute off. If most clocks jump, or the only one does, no cut goes by them.
- `<` orders strings by code points, as CEL says. Stored jobs keep their order, which differs between U+E000 to U+FFFF and what lies beyond.
- The status names a hold that no longer compiles, and so keeps every link.
- A costly mute, cut, hold or dry run gives way to other reads within a chunk.
- `purged` comes under bulk imports and with a slow disk, and only when it is true. Neither a busy queue nor an absent member stops policies.

**Access**

- A token cannot be rotated again until its old secret is retired. That used to end the old secret.
- `audit --after` fails for a number that the cluster has never given.
- Every part of a TLS handshake is paced. A token's rate is charged for a whole batch at its start. A broken chunk gets 422. A deadlock stops its node.
- An analyst's token may change watches 2,000 times at once, and then once every 3 s.
- A request cannot outlive its token, and a revoked secret cannot come back. A removed node serves only its status, and a deposed controller calls no webhook.
- Only the controller calls a token unknown, and a cluster that has no token yet answers 503. A removed node stops copying the metadata, and is sent no token or predicate, even if it was away at its removal.
- Requests without a token cannot take a node's heap or connections. A parse ends at its deadline, and long answers reserve their memory first.
- One token cannot crowd out the others' questions or the watches. A node behind a slow link no longer exhausts its peers' heaps.
- The commands spell out every invisible character.

**Recovery**

- If the forest does not fit on the disks, as can happen in the upgrade from 0.1, the status says so. A cut that would fill them fails, also if something else has taken its reserve.
- A node that dies just as it joins a busy group no longer stops that group's changes of members. The status and the guide say what to do for a shard that has lost two nodes.
- The active controller no longer exits if a silent node begins to count as down in the middle of a round.
- A node no longer hangs for good as it closes a replica's log, which could leave a shard without a leader.
- A replica whose `raft-meta.conf` names a wrong member rejoins its group after all nodes have restarted.
- A node that returns to a full cluster no longer fills its own small disk. What does not fit waits for room.
- A crash at any step of a replica's move no longer leaves a group without a leader, and a node with an older disk always catches up.
- Repairs, moves, batches and the forest count against a disk's room before they are written.
- A node that the others cannot call gives up its leaderships and stages. A change of address works in a cluster of two.
- `drain` and `whole` wait until the audit log has been copied. The status names a shard without a leader, and a replica or a purge that stands still.
- Nodes that all return at new addresses find each other. The machine that a node has left no longer speaks for it, and no request is relayed through a removed node.
- `/readyz` waits until a node with an older disk has purged. The member with the least `memory` sets the limit on producers, and a node that could not hold those already known is not added.
- A node no longer deletes the log of a group that it has just joined again. A lost member can be removed beside a full disk, and a node that lacks room for its replicas stops only its own shards.
- A cut or mute takes effect on saturated nodes. A shard's last replica serves the acknowledged links that it has. Stages fit a small disk by themselves, and a slow host no longer causes a loop of ring epochs.
- `nodes replace` changes nothing if too few nodes would be left.

**Answers and alerts**

- A search for a network such as `10.1.2.0/33` gets 422. `watch remove` overtakes a delayed `watch add`. `tag --entity NAME list` is refused.
- A listing of groups goes on when a stage retires.
- The console finds names in pasted rows without quotes or with a stray one, and "Watch these…" uses the logs' spellings.
- The console says when a change may have been done, uploads a file once, and does not call a muted indicator "not seen". Every mute in force is listed.
- The commands spell invisible characters as the console does, `‹U+202E›`, and a CSV export loads again with them, and with its empty sensors. Python's listings have `watermark` and `stale`.
- Removing a watch never skips its last check unless you give `--abandon-alerts`. A webhook's 2xx counts even if its headers are malformed.
- Neighbours come in byte order, and no listing of them keeps another waiting. An IPv6 search finds no hardware addresses. "Links ever saved" counts only links.
- The search for a shortest path gets its full time after a slow chain in the forest.
- A search has no holes, and finds every spelling of an IPv6 address. Exact hubs are exact. Many listings of one hub all end, and `where` may be as long as any predicate.
- The console finds indicators in prose and domains in Unicode, and takes a name in a predicate as it shows it. The commands refuse that spelling, and warn of a hold, a policy's tag or a watched name that matches nothing.
- A search for `10.1/16` that matches no name and a multipart post of links get 422. The health checks answer `HEAD`.
- Neither a change to a watch nor a cut loses an alert. A webhook's 2xx counts whatever its body, and its backlog does not stall the cluster.
- The libraries keep every watermark that they are shown, and say when alerts were missed.
- The console shows no links that a cut has dropped, and knows indicators that are quoted or spelled as in the logs.
- `restore` resumes only its own backup, keeps costly mutes, refuses a cluster with other mutes, replaces no hold or watch, and outlasts a refused hold. It and `backup` work over slow links.
- A listing that a cut overtakes exits with 3, and a JVM that cannot start or load its jar with 70.

**Senders**

- Both libraries take only a node's own reply for an acknowledgement or a refusal. A Java producer waits out backpressure, and lists what it could not save.
- `send --follow` keeps its place through rotations and restarts, in `~/.ringstream/follow` or `--state FILE`. `send` says exactly what it did not save.
- `send --follow` sends lines that reach a rotated file late, and finds rotations in a folder below the log's, svlogd's, and those that `--rotated` names.
  It takes no neighbour's log for a rotation, follows Zeek from JSON to TSV, and refuses an open batch that could count twice.
- `send --follow` syncs the log, so a power cut does not make it send all again. `token create` and `rotate` change nothing if the secret cannot be written.
- A refusal after a try in doubt is in doubt, even a 422. Java's `unsaved()` is complete after an interrupt. A stray byte between JSON objects costs no other object.
- `kafka` follows recreated topics and truncated logs, warns of deleted offsets, and no longer counts a batch twice after a rebalance or a change of token.
- The text of a CSV cell that spans lines, a file whose lines end with CR, a row that may as well be a header, and a date such as `20260101`, are reported as unreadable and not guessed at.
- `kafka` refuses to guess after Kafka has forgotten its group, with offsets from another Kafka cluster, and with a batch that has been open for over a week.
  A message that the token's limits forbid is a dead letter, compressed messages take linear time, and a transaction's marker is no gap.
- Logons from `0.0.0.0` join no accounts, and CSV tags such as pandas' `['a', 'b']` are read as tags.
- An NTLM name such as `user:password` no longer puts the password into an entity. Links that are already saved keep theirs: search for such accounts, and cut them.
- The configurations for syslog-ng and Vector have a buffer on disk. Add it to yours, or an outage across two rotations skips a file.
- `send --follow` no longer skips or repeats a file when rotations have equal times, a long header or a late writer, or come amid its own look at the folder. It passes a record of over 8 MiB with a warning.
- `send --follow` no longer sends old rotations again after a copy or a script has given them a new time.
- `send --follow` warns of a rotation in xz or bzip2, and no longer sends its bytes as records.
- `send --follow` can start between a log's rename and its next file.
- In Zeek's TSV, a stray line that begins with a bracket no longer costs the other rows of its batch.
- `send --follow` no longer repeats a short file that was rotated to a name such as `app.1.log.gz` while it was stopped.
- An edge list whose times lie before 1974, as weights do, gets a warning.
- `send --follow` sends a missed file that begins with the same records as an earlier one, as sorted dumps do.
- CSV that is ambiguous is unreadable: `a, b` with its space, `-` for a name, tags such as `[a, b]`, Wireshark's relative times, and rows of over three columns under unknown words for titles. A header need not be UTF-8.
  No cell's text is read as rows, however long it is. So `send` stops at a quote that stays open for 4,096 lines, unless you give `--skip-errors`.
- `kafka` always uses `group.protocol=classic`. A group without offsets needs `-X auto.offset.reset=earliest` once if its topic has messages of over a week ago. An added partition does not, on a machine that saw the topic without it.
- A flow's start of 1970 or earlier counts as none. `init` never overwrites an authority's key, `cut --dry-run cancel` cancels nothing, and `watch add` takes no second file for an id.
- Ctrl-C on a pipeline saves no half line. Python refuses a frame without `src` and `dst`, and a listing that broke off never seems complete. `token create` prints no secret for an invalid name.
- Python reads NumPy's records by the names of their fields, and refuses a body of over 16 MiB with 413 at once.
- CSV headers, `-` for no name, ECS's DNS replies, byte order marks, long lists of values and `pzstd` are read correctly.

## What the fixes cost

They cost [about 4 to 13% more CPU for each link](performance-0.2.md#what-the-fixes-of-021-cost).

- Each append to a log makes one more small write, and a cluster of one syncs twice for each entry.
- A lasting read error in a log whose group has no other leader stops the node at every start. Copying most of the controller's folders, but not all, needs `trust-disk`. Founders need direct links to each other.
- Each change takes one more round trip to the controller, and gets 503 if the controller changes meanwhile. On an idle connection it can get 503 too, if its subject was changed in that time.
- A failed tagging stops the cuts that read its tag until someone acts. If real traffic about triples, aging takes it for a flood, and waits until the links before it are cut by hand.
- Without a majority of clocks, a node that has just started refuses jobs that use `now`. After a jump of most clocks, or a stop of over a week, such jobs and all policies wait until an operator accepts the time.
- Ingest slows near a disk's limit, and a shard stays at two replicas while no disk has room.
- Ingest slows while a cut or mute would otherwise never catch up. A disk of under 8 GB gets smaller stages, which take more bytes for each entity.
- A request may have 100 headers. Large pages, paths and watches can get 429 or 413.
- With watches set, fresh questions wait as a job takes effect, where acknowledgements used to. Shortening or removing a watch gets 503 while there are no fresh answers.
- A path whose chain in the forest is slow can take 3.5 s. Some CSV rows that were guessed at are now unreadable.
- `send` reads a compressed input twice, and `kafka` makes one more request for each fetch and each commit.

