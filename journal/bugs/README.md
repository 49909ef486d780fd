# Bugs

Each file records one bug: who found it, how it showed, its cause, its fix and its test.
[The README](../../README.md#known-issues) and [the known issues](../../docs/known-issues.md) list those that are still open. [The fixes of 0.2.1](../fixes-0.2.1.md) are also summed up on one page.

## Raft, members and purges

- [A cluster of one deleted its links after one start without a snapshot](cluster-of-one-deletes-its-links-after-one-failed-start.md)
- [A thread that stood still let a member stand for election by a wrong list of members](stalled-thread-lets-a-member-stand-by-a-wrong-list.md)
- [A follower could acknowledge an entry and elect a leader that lacked it](follower-acknowledges-an-entry-and-votes-against-it.md)
- [A repeated append made a member forget a later list of members](repeated-append-drops-later-members.md)
- [A shard that was kept busy with batches of one unlucky size never took a snapshot](busy-shard-never-snapshots-or-purges.md)
- [While large batches arrived back to back, a shard took no snapshot and purged no cut](large-batches-keep-a-cut-from-being-purged.md)
- [A cut said `purged` while a follower's log still had the dropped links](purged-while-a-slow-followers-log-has-the-links.md)
- [The active controller exited when a node went down in the middle of a round](controller-exits-when-a-node-goes-down-amid-a-round.md)
- [Closing a log could deadlock, and leave a shard without a leader](closing-a-log-deadlocks.md)
- [A joiner that died kept a busy group from changing its members](dead-joiner-freezes-a-groups-members-under-load.md)
- [The guide had no way out for a shard that lost two nodes](two-lost-nodes-cannot-be-replaced-as-the-guide-says.md)
- [One lost node and one restart during a move stop a shard for good](move-with-a-loss-stops-a-shard-for-good.md)
- [A crash while a Raft group changes its members leaves it without a leader](one-kill-in-a-move-stops-a-shard.md)
- [Changing a node's address leaves a cluster of two stuck for good](readdress-leaves-two-node-cluster-stuck.md)
- [`nodes add` after a change of address exits with 0 and changes nothing](readdress-reports-success-but-is-ignored.md)
- [With `replace-after = 0s`, a healthy cluster moves its replicas for ever](replace-after-zero-moves-replicas-for-ever.md)
- [A loss and a restart stop a cluster of three or four nodes (open)](a-loss-and-a-restart-stop-a-controller-of-three.md)
- [A cluster of one that restarts waits for a second node that died while joining (open)](sole-node-waits-for-a-dead-joiner.md)
- [Nodes that all return at new addresses never find each other](all-nodes-at-new-addresses-never-find-each-other.md)
- [A drain beside a dead member stopped its repair](drain-beside-a-dead-member-stops-its-repair.md)
- [A shard's last replica does not serve links of whose commit it has not heard](last-replica-lacks-the-news-of-a-commit.md)
- [A dead leader's late report could put a watermark beyond its successor's links](late-report-of-a-dead-leader-claims-other-links.md)
- [Links that were set aside could not be restored after a thousand changes of leader](links-set-aside-are-lost-after-1000-terms.md)
- [A node deletes the log of a group that it has just joined again](node-deletes-the-log-of-a-group-that-it-has-rejoined.md)
- [`/readyz` gives 200 on a node that has yet to purge](readyz-does-not-wait-for-the-purge.md)
- [`nodes replace` in a cluster of one leaves a cluster of two](replace-in-a-cluster-of-one-leaves-two-nodes.md)
- [Snapshots from the leader that were never installed stayed on disk for good](snapshots-from-the-leader-pile-up.md)
- [The status is silent about what stands still, or says that it will mend itself](status-is-silent-about-what-stands-still.md)
- [A node that missed the others' new addresses never rejoined](node-that-missed-the-others-new-addresses-never-rejoins.md)
- [A small zone took a replica of every shard, and its node died at every start](a-small-zone-takes-every-shard-and-its-node-dies-at-every-start.md)
- [Draining a cluster with many shards killed the remaining nodes for good](draining-a-cluster-with-many-shards-kills-the-rest-for-good.md)
- [The status said that all was spread while a zone was down](status-says-spread-while-a-zone-is-down.md)
- [`nodes add` of a drained node succeeds without its new address](nodes-add-of-a-drained-node-succeeds-without-its-new-address.md)
- [A node's reason for stopping was not always its last line](refusal-was-not-the-last-line.md)
- [No node was ready while a lost node's replicas were copied](no-node-is-ready-while-a-lost-nodes-replicas-are-copied.md)
- [After an accepted gap, most lost batches are too old to send again](lost-batches-are-too-old-to-send-again.md)
- [A misspelled tag in text that a cut computes spared nothing](a-misspelled-tag-in-computed-text-spares-nothing.md)
- [Files of producers stayed unmerged until the next snapshot](files-of-producers-wait-for-a-snapshot.md)
- [A leaving replica had the only copy of some links, and would not lend them in a new epoch](leaver-with-the-only-copy-lends-nothing-in-a-new-epoch.md)
- [A discarded replica took the only files of producers with it](a-discarded-replica-takes-the-only-files-of-producers-with-it.md)
- [The controller did not hear a head that took over between two watermarks](a-new-head-waits-for-a-stage-in-a-full-ring.md)
- [An accepted gap kept a deposed leader's batch](a-gap-kept-a-deposed-leaders-batch.md)
- [A node was drained before its replacement was up](a-node-was-drained-before-its-replacement-was-up.md)
- [A follower that had only a snapshot counted as a copy](a-snapshot-counted-as-a-copy.md)
- [No gap was offered for links that the last replica had yet to fetch](no-gap-was-offered-for-unfetched-links.md)

## Older and copied disks

- [Two processes with one member's id lost acknowledged links](two-processes-with-one-id-lose-links.md)
- [`check` called a folder sound that had lost a whole shard](check-calls-a-folder-without-its-links-sound.md)
- [A copy of a running node brought dropped links back, and let a cut drop held ones](copy-of-a-running-node-skips-a-purge.md)
- [A cluster of one that was copied with a damaged segment served none of its older links](copy-with-a-damaged-segment-never-serves.md)
- [Two old disks and an absent member turned the controller back](two-old-disks-turn-the-controller-back.md)
- [Old copies or empty folders of most members followed a leader that had been suspended](old-copies-follow-a-suspended-leader.md)
- [An older disk of the first node led alone if power failed while the second was joining](old-disk-leads-alone-while-the-second-node-joins.md)
- [The first node of a grown cluster elected itself while its empty disk was refilled](first-node-elects-itself-while-it-is-refilled.md)
- [A copied log could pass for the original if it got the same inode](fresh-copy-with-the-old-inode-passes-for-the-original.md)
- [An old machine that was switched on stopped a cluster with one node down](stray-old-machine-stops-a-cluster-with-one-node-down.md)
- [A member whose older disk ends in an uncommitted entry never catches up](old-disk-of-deposed-leader-never-catches-up.md)
- [A disk of an earlier cluster of one was served beside the new cluster](disk-of-an-earlier-cluster-of-one-is-served-beside-the-new-cluster.md)
- [A node with an empty disk joined the cluster of a foreign disk beside it](empty-node-binds-itself-to-a-foreign-disks-cluster.md)
- [A log without its empty folder of snapshots stopped the node at every start](missing-empty-sm-folder-stops-the-node-for-good.md)
- [A copy of the first node's disk from before the growth never rejoined the controller](old-copy-from-before-growth-never-rejoins-the-controller.md)
- [One older disk, from when the cluster had one node, replaced the grown cluster](old-disk-from-before-growth-wipes-out-the-grown-cluster.md)
- [The machine that a node has left speaks for it](old-machine-of-a-moved-node-speaks-for-it.md)
- [A snapshot from before the growth led alone while the controller's members were changing](old-snapshot-leads-alone-while-the-controller-changes.md)
- [A cluster that was restored with `cp` skipped the next cut's purge](cluster-restored-with-cp-skips-the-next-cuts-purge.md)
- [A folder that was copied during a cut hid neighbours that the cut spared](folder-copied-during-a-cut-hides-surviving-neighbours.md)
- [A folder that was copied during a purge brought dropped names back](folder-copied-during-a-purge-brings-dropped-names-back.md)
- [A folder that was restored with `cp` brought a cut's links back](folder-restored-with-cp-brings-cut-links-back.md)
- [The founders returned with empty disks, and founded a second cluster](zone-of-the-founders-returns-empty-and-founds-a-second-cluster.md)
- [A folder joined with the outcome of a job that the controller had forgotten](folder-with-a-forgotten-job-joins.md)
- [Folders that were moved in two copies lost every shard's log](folders-moved-in-two-copies-lose-every-shards-log.md)
- [`trust-disk` gave up confirmed changes although a node could tell](trust-disk-overrules-the-witnesses.md)
- [`despite-loss` stopped every node if the lost history had a job](despite-loss-stops-every-node-for-good-after-a-lost-job.md)
- [`trust-disk = true` accepted an overwritten folder at its second start](trust-disk-accepts-an-overwritten-folder-at-its-second-start.md)
- [A client that had seen more was served by older disks](client-that-saw-more-is-served-by-older-disks.md)
- [The status offered `despite-loss` while a running member had everything](status-offers-despite-loss-while-a-member-has-everything.md)
- [A code that was given for `trust-disk = true` accepted a loss too](a-code-for-true-accepted-a-loss.md)
- [A peer passed on a lost job together with new members](a-peer-passed-on-a-lost-job-with-new-members.md)
- [A majority of empty disks stopped the controller for good](empty-disks-stopped-the-controller-for-good.md)

## Damage, syncs and power cuts

- [A flipped bit in the leader's log kept a restarted node from catching up](damaged-leader-log-stalls-follower.md)
- [A sync that failed while a log was opened threw the sound log away](failed-sync-at-start-discards-sound-log.md)
- [A failed sync of the list of members was swallowed, and a later restart brought back the old list](failed-sync-of-the-members-file-stops-a-shard-at-the-next-restart.md)
- [A failed sync of a vote did not stop the node, and the member never stood for election again](failed-sync-of-vote-leaves-shard-without-leader.md)
- [One flipped bit in a follower's term spread to all replicas, and the shard never had a leader again](flipped-bit-in-vote-kills-shard-for-good.md)
- [One kill during a log write, and a cluster of one never started again](kill-during-log-write-bricks-single-node.md)
- [A new journal's name was never synced, so a power cut could force a rebuild of the forest](power-cut-loses-journals-whose-names-were-never-synced.md)
- [A power cut in the middle of a log write lost a shard's links, or stopped the controller for good](power-cut-torn-log-loses-acknowledged-links.md)
- [After a kill, an entry that was never synced was acknowledged](restart-acknowledges-unsynced-log-entry.md)
- [Two mistakes about damaged segments: a foreign one was read, and one that was set aside could be deleted](another-shards-segment-is-read-as-a-damaged-one.md)
- [A flipped bit in the file of members kept a replica out of its group](flipped-bit-in-the-file-of-members.md)
- [A power cut leaves a shard without a leader if its newest member has an empty log](power-cut-during-moves-leaves-shard-leaderless-with-all-up.md)
- [A power cut during a replica's move leaves a shard without a leader](power-cut-in-a-move-stops-a-shard.md)
- [A bad sector in a log stopped its node at every start](bad-sector-in-a-log-stops-every-start.md)
- [Copies of a segment that were damaged in different places could not mend each other](damaged-segments-cannot-mend-each-other.md)
- [A follower could acknowledge entries before its snapshot's name was durable](follower-acknowledges-entries-before-its-snapshot-has-a-name.md)
- [One failed read of a sound file made a cluster of one refuse every job](one-read-error-stops-all-cuts-on-a-cluster-of-one.md)
- [`scrub-every = 0s` kept a cut from being purged](scrub-every-zero-stops-purges.md)
- [The scrub does not read votes, and `check` misses damage to three small files (open)](scrub-and-check-miss-damage-to-small-files.md)
- [The scrub verified the page cache, and not the disk](scrub-reads-the-page-cache.md)
- [In a log without a mark, one lost sector passed for a torn end](upgrade-cuts-acknowledged-entries-behind-one-lost-sector.md)
- [A flipped bit in the open segment stops the node](flipped-bit-in-the-open-segment-stops-the-node.md)
- [A hung sync of the controller's log stops all ingest](hung-sync-of-the-controllers-log-stops-all-ingest.md)
- [A power cut while a snapshot was installed lost the log, and stopped the cluster](power-cut-in-a-snapshot-install-loses-the-log-and-stops-the-cluster.md)
- [The scrub never read the counts of pairs](the-scrub-never-reads-the-pair-counts.md)
- [A stage stayed on the disk that had damaged its journal](a-stage-stays-on-the-disk-that-damaged-its-journal.md)
- [`check` and the scrub missed damage to five small files](check-and-scrub-miss-small-files.md)
- [Syncs of seven seconds on the controller stop ingest for half a minute](syncs-of-seven-seconds-on-the-controller-stop-ingest-for-half-a-minute.md)
- [`check` skipped some small files](check-skips-some-small-files.md)
- [`nodes drain` gave up while the syncs of two nodes failed](drain-fails-under-failing-syncs.md)
- [A node that restarted often never scrubbed](node-that-restarts-often-never-scrubs.md)
- [A lost sector that held exactly an old log's last entries went unnoticed](lost-sector-with-the-last-entry-of-an-old-log.md)
- [A bad sector in a log's small file stopped every start](a-bad-sector-in-a-logs-small-file-stopped-every-start.md)
- [Accepting a hole gave up the sound rest of its segment](accepting-a-hole-gave-up-sound-links.md)
- [One failed read condemned a file of alerts or of producers](one-failed-read-condemned-a-file.md)

## Full disks

- [A cut takes a disk's last byte for its journals](cut-takes-the-last-byte-for-its-journals.md)
- [A cut did not fit on a disk that only the cluster had filled](ordinary-cut-fails-on-a-disk-that-the-cluster-filled.md)
- [A follower without room asked for a snapshot only once](follower-short-of-room-asks-for-a-snapshot-only-once.md)
- [A follower without room leaves a shard without a leader if another node is down (open)](follower-short-of-room-leaves-a-shard-without-a-leader.md)
- [A cut filled disks whose reserve something else had used](cut-on-a-short-reserve-fills-the-disks.md)
- [A burst into a filling disk stops all answers until somebody orders a cut](burst-into-a-filling-disk-stops-all-answers.md)
- [A replica that lost its log is on the disk twice, and fills it](damaged-log-repair-overfills-the-disk.md)
- [Large batches run past `disk_full`, and fill a small disk](ingest-overshoots-the-disk.md)
- [One node dies, and the repair fills the other nodes' disks until they stop too](lost-node-repair-overfills-the-other-disks.md)
- [A disk that something else fills to the last byte stops its node (open)](a-disk-filled-to-the-last-byte-stops-its-node.md)
- [A lost member cannot be removed while a disk is full](lost-member-cannot-be-removed-beside-a-full-disk.md)
- [One node without room for its replicas stops the ingest of every shard](one-node-without-room-for-its-replicas-stops-all-shards.md)
- [A returning node fills its own small disk, stops, and cannot start](returning-node-fills-its-own-small-disk-and-cannot-start.md)
- [A returning node with a large gap can still fill its own disk](returning-node-with-a-gap-still-fills-its-disk.md)
- [The stages in the ring can outgrow the margin of a small disk](stages-outgrow-the-margin-of-a-small-disk.md)
- [A gap that no replica could fill stopped the purge and the scrub](gap-that-nobody-can-fill-stops-purge-and-scrub.md)
- [A damaged segment kept its room after it had been replaced](replaced-damaged-segment-keeps-its-room.md)
- [Alerts filled every disk, and stopped two nodes of three](alerts-fill-every-disk.md)
- [Honest tokens were refused for room that they had never taken](honest-tokens-were-refused-for-room-that-they-never-took.md)
- [One sensor token filled the disks, and stopped all other senders](one-token-fills-the-disks-for-all.md)

## Slow and sick nodes, and the ring

- [No warning named a node that could not read some of its files](no-warning-of-reads-that-keep-failing.md)
- [A stage can retire with one copy (open)](a-stage-retires-with-one-copy.md)
- [One replica that could not copy the new forest held up every cut](replica-that-cannot-copy-the-new-forest-holds-up-every-cut.md)
- [With one slow disk, a cut was never purged](slow-disk-keeps-a-cut-from-ever-being-purged.md)
- [An active controller whose port for peers is blocked keeps the lead, and nothing is served](unreachable-controller-keeps-the-lead.md)
- [A node whose port for peers is blocked keeps its shard's lead, and ingest stops](unreachable-shard-leader-stops-ingest.md)
- [On saturated nodes a cut never takes effect](a-cut-never-takes-effect-on-saturated-nodes.md)
- [A loop other than the main one could spin for ever](a-loop-that-spins-is-never-ended.md)
- [A cold cluster on starved machines replays again and again](a-cold-cluster-replays-again-and-again.md)
- [A node with little bandwidth was not marked as slow](a-node-with-little-bandwidth-is-not-marked-slow.md)
- [A repair under heavy load once interrupted fresh answers (open)](a-repair-under-load-interrupts-fresh-answers.md)
- [One stage's host with a slow uplink puts the ring in a loop of new epochs](one-slow-uplink-stops-all-answers-in-a-loop-of-ring-epochs.md)
- [A node that has just restarted is marked as slow](restarted-node-is-marked-slow.md)
- [A slow node causes a loop of ring epochs](stages-go-back-to-a-slow-node-in-a-loop-of-ring-epochs.md)
- [The watchdog would not have noticed a deadlock, or a gateway that spins](watchdog-misses-deadlocks-and-the-gateway.md)
- [A controller whose log output blocked stopped the cluster for good](blocked-log-output-of-the-controller-stops-the-cluster-for-good.md)
- [A hung disk of the active controller stopped all ingest](hung-disk-of-the-active-controller-stops-all-ingest.md)
- [A saturated connection cost the ring its era](a-saturated-connection-costs-the-ring-its-era.md)
- [A shard's leader whose disk hung kept the lead for a minute](hung-disk-of-a-shards-leader-stops-that-shard-for-a-minute.md)
- [Reads that hung on one node stopped all fresh answers](hung-reads-on-one-node-stop-all-fresh-answers.md)
- [During a repair, a slow or stopping node could hand its shards to nobody](no-node-may-take-over-a-shard-during-a-repair.md)
- [A node whose reads failed repeated its task, and no cut finished](node-whose-reads-fail-repeats-its-task-and-no-cut-finishes.md)
- [A hung node that could not withdraw stayed ready](hung-node-that-cannot-withdraw-stays-ready.md)
- [A node that could not read the new forest held up a cut for ever](unreadable-new-forest-on-one-node-holds-up-the-cut-for-ever.md)
- [The dead relay of a saturated connection was not replaced for half a minute](dead-relay-of-a-saturated-connection-is-not-replaced.md)
- [A node that reached the controller only through a relay refused every change](node-behind-a-relay-refuses-every-change.md)
- [A node that lost many packets was not marked as slow](node-that-loses-many-packets-is-not-marked-slow.md)
- [A network that is narrow everywhere costs the ring its era (open)](narrow-network-costs-the-ring-its-era.md)
- [A quiet producer is refused behind a narrow head (open)](a-quiet-producer-is-refused-behind-a-narrow-head.md)
- [A cut's copying held up the eras, and so stopped answers and ingest](a-cuts-copying-holds-up-the-eras.md)
- [A feeder kept the names of rounds that a takeover had undone](a-feeder-keeps-the-names-of-undone-rounds.md)
- [A forest that contradicted itself went on answering](a-forest-that-contradicts-itself-goes-on-answering.md)
- [A leader whose log hung stayed during a change of members](a-hung-leader-stayed-during-a-change-of-members.md)
- [A pile of questions stops all answers](a-pile-of-questions-stops-all-answers.md)
- [A pile of requests for the status holds up the controller](a-pile-of-status-requests-holds-up-the-controller.md)
- [An early election was repeated without a pre-vote](an-early-election-was-repeated-without-a-pre-vote.md)
- [An election never ended on a slow disk](an-election-never-ended-on-a-slow-disk.md)
- [One large batch makes a large cluster's ring start again and again](one-large-batch-restarts-the-ring.md)
- [Questions topple each new head](questions-topple-each-new-head.md)

## Cuts, holds, mutes and taggings

- [A fold never began after an early checkpoint](a-fold-never-begins-after-an-early-checkpoint.md)
- [A purge lost an added tag if the link was sent with a tag such as "2 keep"](tag-lost-at-purge-if-a-sent-tag-looks-numbered.md)
- [A cluster of one forgot a hold that its own copy of the metadata still had](sole-member-forgets-a-change-that-its-node-has-seen.md)
- [Analysts took all 64 places of the queue by lifting mutes](analysts-fill-the-whole-job-queue-by-lifting-mutes.md)
- [Cancelling a tagging let an admin's accepted cut delete held links](cut-goes-on-after-another-analyst-cancels-its-tagging.md)
- [One link with 516 tags failed a tagging, and the cut behind it deleted the incident](cut-goes-on-after-its-tagging-hit-the-tag-limit.md)
- [A cut went on after the tagging before it had failed, and deleted what it was to spare](cut-goes-on-after-the-tagging-before-it-failed.md)
- [With a member away and long holds, the tenth cut was refused for good](cuts-refused-for-good-with-a-member-away.md)
- [The list of cuts left out jobs in its middle](list-of-jobs-has-a-hole-in-the-middle.md)
- [A mute that was ordered again during its lifting got 202, and never took effect](mute-ordered-while-being-lifted-is-lost.md)
- [`matches` took `W` and `[Ww]` for the same at the start of alternatives](pattern-with-both-cases-drops-wrong-links.md)
- [No policy ordered a cut while any other job was waiting](policies-never-run-while-other-jobs-wait.md)
- [Predicates that mix types were true where CEL says false, or fails](predicates-of-mixed-types-drop-links-that-cel-keeps.md)
- [A policy that had been replaced still ordered its cut](replaced-aging-policy-still-cuts.md)
- [A tagging made a chunk unreadable if a link was sent with a tag such as "1 day"](tagging-poisons-links-whose-tag-looks-numbered.md)
- [A node that was being removed answered without the holds and mutes](node-that-is-being-removed-answers-without-holds.md)
- [After a few long taggings, a tree's cursor got 503 for ever](tree-cursor-gets-503-for-ever-after-taggings.md)
- [The 409 for a failed tagging with `now` advised an order that was itself refused](advice-for-a-failed-tagging-with-now-is-refused.md)
- [With a member away, cuts are refused once their copies of the holds take 8 MiB (open)](cuts-refused-once-their-holds-take-8-mib.md)
- [A hold that no longer compiled kept every link, and nothing said so](hold-that-no-longer-compiles-stops-cuts-in-silence.md)
- [A sum of durations got 422 if it was negative and had a fraction of a second](negative-duration-with-a-fraction-gets-422.md)
- [An old mute that was still in force could be missing from the list of mutes](old-mute-in-force-is-not-listed.md)
- [A hold of 50 names in capitals became too costly, and so kept every link](pattern-that-0.2.0-accepted-stops-all-cuts-and-restores.md)
- [Predicates ordered strings by UTF-16 units](predicates-order-strings-by-utf-16.md)
- [A hold or a policy's exception that kept no link was set in silence](hold-or-exception-that-matches-nothing-is-silent.md)
- [A repeated tagging that used `now` tagged other links, and still let cuts go on](repeated-tagging-with-now-tags-other-links.md)
- [A tagging that was ordered again ran without one that had failed twice](tagging-ordered-again-runs-without-one-that-failed-twice.md)
- [A tagging that was ordered again ran without the failed one before it](tagging-ordered-again-runs-without-the-failed-one-before-it.md)
- [An old failure gave two taggings that read each other's tags the wrong order](tagging-repeats-lose-their-order-after-a-cut.md)
- [Taggings that read each other's tags were repeated in the wrong order](taggings-that-read-each-other-are-repeated-in-the-wrong-order.md)
- [Three failed taggings that read each other's tags in a cycle could not be ordered again](three-failed-taggings-each-wait-for-another.md)
- [Under `(?i)`, Unicode classes lacked the characters of newer versions of Unicode](unicode-classes-lack-newer-characters-under-ignore-case.md)
- [A dry run that went on after a tagging ignored the tags, and said that it was exact](dry-run-cursor-ignores-a-tagging-and-says-exact.md)
- [Folders that were restored with `cp` passed for originals, and a hold was lost](folders-restored-with-cp-pass-for-originals-and-a-hold-is-lost.md)
- [A node that was behind left older mutes out of a long list](a-node-that-is-behind-leaves-older-mutes-out-of-a-long-list.md)
- [A node that had missed many taggings hung at every start](node-that-missed-many-taggings-hangs-at-every-start.md)
- [A policy that failed at every try was not named in the status](policy-that-always-fails-is-not-named.md)
- [A cut deleted evidence when its exception matched nothing](cut-deletes-evidence-when-its-exception-matches-nothing.md)
- [A hold with a misspelled tag spares nothing](hold-with-a-misspelled-tag-spares-nothing.md)
- [A hold on a range of names missed a renaming](a-hold-on-a-range-of-names-misses-a-renaming.md)
- [A cut dropped links that were tagged while it ran, if a hold misspelled their tag](a-misspelled-hold-and-a-later-tagging-lose-links.md)
- [A small build on a large cluster waits for round trips (open)](small-build-on-a-large-cluster-waits-for-round-trips.md)
- [A hold on `time` alone lost links that had just arrived](a-hold-on-time-alone-loses-new-links.md)
- [A misspelled branch of a regular expression spared no tag](a-misspelled-branch-of-a-pattern-spares-no-tag.md)
- [A second tagging made a cut drop what it had spared for a cancelled one](a-second-tagging-makes-a-cut-drop-more.md)
- [Balancing moved a build's partitions, and sent the cut back to its reading](balancing-sends-a-cut-back-to-its-reading.md)
- [Cuts dropped held links that were renamed in ways which the guard had not modelled](cuts-drop-held-links-that-were-renamed-in-unmodelled-ways.md)
- [A schedule that dropped nothing kept a long dry run from ever ending](cuts-that-drop-nothing-starve-a-dry-run.md)
- [Nothing warned of a mute or a view that missed a request's site](no-warning-of-a-mute-that-misses-a-requests-site.md)
- [One sensor's site stopped every cut](one-sensors-site-stops-every-cut.md)
- [Three ways around a hold's doubt](three-ways-around-a-holds-doubt.md)

## Late changes

- [A DELETE that got 200 was carried out again later, and lifted a newer hold](acknowledged-lift-is-repeated-later.md)
- [Requests that a paused node held undid newer changes](late-request-undoes-newer-hold.md)
- [A removed policy deleted links when the paused controller woke](removed-policy-cuts-when-paused-leader-wakes.md)
- [A paused controller woke, and posted to a webhook that had been withdrawn](woken-leader-calls-a-withdrawn-webhook.md)
- [A change that a proxy held undid a newer one](change-held-by-a-proxy-undoes-a-newer-one.md)
- [A hold that was confirmed over an idle connection was lifted by an older request](hold-confirmed-on-an-idle-connection-is-lifted-by-an-older-request.md)
- [A request that a short partition held back lifted a newer hold](request-held-by-the-network-lifts-a-newer-hold.md)
- [`watch remove` did not overtake a request that was still on its way](watch-remove-does-not-overtake-a-late-request.md)
- [A late change undid a newer one that spelled its id otherwise](late-let-in-undoes-a-shut-out-that-spells-the-name-otherwise.md)
- [A late request without `If-Match` lifted a newer hold](lift-without-a-revision-undoes-a-newer-hold.md)
- [A woken node committed a tagging that a new limit forbade](woken-node-commits-a-tagging-that-a-new-limit-forbids.md)
- [A late request without a revision brings back a policy, or lets somebody in](late-request-brings-back-a-policy-or-lets-somebody-in.md)
- [A key that came again with another body passed for a retry](key-with-another-body-passes-for-a-retry.md)

## Aging

- [Aging with a keep of 0.5 left 15%, because its sample saw only the newest links](aging-deletes-far-more-than-keep-from-a-skewed-sample.md)
- [A mute made aging delete half of the links on a disk far below its threshold](mute-sets-off-aging.md)
- [Cutting a flood by hand made aging delete half of the real history](aging-halves-the-history-after-a-flood-is-cut.md)
- [Aging deleted new links when the active controller's clock was ahead](aging-ignores-its-minimum-age-when-the-leaders-clock-is-ahead.md)
- [Aging with a keep above 0.91 let the disk fill, and then waited for ever](aging-stops-for-good-on-a-full-disk.md)
- [While a member was away, aging made one cut and no more](aging-stops-while-a-member-is-away.md)
- [A flood made aging delete all real history that was past the minimum age](flood-makes-aging-delete-all-real-history.md)
- [Aging cannot thin links that share one time (open)](aging-cannot-thin-links-that-share-one-time.md)
- [After a history with gaps, aging saw no flood and deleted that history](aging-misses-a-flood-after-a-weekly-history.md)
- [Aging deleted history for a flood that was backdated, huge, or short after a long history](aging-misses-backdated-huge-and-short-floods.md)
- [A flood that was backdated over an import made aging delete half of that import](flood-backdated-over-an-import.md)
- [On a sampled store, aging missed a small history and deleted it for a flood](aging-misses-a-history-between-its-slices.md)
- [Aging took a steady stream for a flood after a gap in the history, and missed a flood after a short history](aging-stops-after-a-lifted-hold-or-an-outage.md)
- [After a restore, a few links that cuts had spared make aging take a steady stream for a flood](aging-stops-after-a-restore-of-spared-links.md)
- [A flood that was dated over the held days passed for a backlog, and aging deleted the history](young-flood-passes-for-a-backlog.md)
- [Aging took a steady stream for a flood, if a regular cut thinned the older links](aging-takes-a-steady-stream-for-a-flood-if-noise-is-cut-earlier.md)
- [A large batch gets `disk_full` long before aging's threshold, and nothing warns](disk-full-comes-before-aging-and-ingest-stops-for-good.md)
- [After a cut of noise, a flood made aging delete all old history](flood-after-a-cut-of-noise-makes-aging-delete-all-history.md)
- [A flood that had outlasted the minimum age made aging delete the history before it](flood-past-the-minimum-age-costs-the-history.md)
- [A drained node's disk made aging delete links again and again](a-drained-nodes-disk-makes-aging-delete-links-again-and-again.md)
- [A hunter's tag steers aging onto other links](hunters-tag-steers-aging-onto-other-links.md)
- [A hunter's view made aging delete half of all links](a-hunters-view-makes-aging-delete-links.md)
- [Aging deleted new links once a slow clock was put right](aging-deletes-new-links-once-a-slow-first-clock-is-put-right.md)
- [Aging deleted young links that were restored into a cluster with a fast clock](aging-deletes-young-restored-links-though-the-admins-clock-disagrees.md)
- [Slow first clocks that differed left no jump, so aging deleted new links](slow-first-clocks-that-differ-leave-no-jump-and-aging-deletes-new-links.md)
- [One token's flood made aging delete the history of others](flood-makes-aging-trim-other-tokens.md)
- [A watched view that gives way to links stops aging and ingest](watched-view-that-gave-way-to-links-stops-aging-and-ingest.md)
- [Aging stopped after an import or a new token, and missed a flood that came first](aging-stops-after-an-import-or-a-new-token.md)
- [Another program's files made aging delete links](other-programs-files-make-aging-delete-links.md)
- [A short outage of one node made aging delete half of the links](short-outage-of-one-node-makes-aging-delete-half-of-the-links.md)
- [A restart turned aging off for six hours in uneven zones](a-restart-turns-aging-off-in-uneven-zones.md)
- [Aging deleted half of the links as an absent member returned](aging-cuts-as-an-absent-member-returns.md)
- [Balancing uneven shards made aging delete half of the links](balancing-uneven-shards-makes-aging-delete-half-of-the-links.md)
- [Empty partitions that had moved turned aging off](moved-partitions-turn-aging-off.md)
- [A restart of all nodes after an outage made aging delete half of the links](restart-after-an-outage-makes-aging-delete-half-of-the-links.md)
- [A small view kept aging from making room for a batch](small-view-keeps-aging-from-making-room-for-a-batch.md)
- [A node without room for a replica turns aging off](node-without-room-turns-aging-off.md)
- [Aging refused a steady token whose quota fitted](aging-refuses-a-steady-token.md)
- [A flood that outran aging's count stopped steady senders](fast-flood-stops-steady-senders.md)
- [Aging deleted links within the quota if a flood was cut, and retired, while it counted](aging-deletes-links-within-the-quota-after-a-forgotten-cut.md)

## Clocks and time zones

- [A node whose clock was behind stamped new links as old](gateway-with-a-slow-clock-makes-new-links-old.md)
- [Replicas with different time zone rules cut different links](replicas-with-other-zone-rules-cut-different-links.md)
- [A schedule that was set through a node with a slow clock cut at once](schedule-set-through-a-slow-clock-cuts-at-once.md)
- [A clock that was ahead for a moment silenced a schedule for days](schedule-silenced-by-a-clock-jump.md)
- [One node's wrong clock made a cut delete links that a retention hold kept](wrong-clock-deletes-held-links.md)
- [A time zone that only one node knew stopped the others at every start](zone-unknown-to-an-older-java-stops-nodes-for-good.md)
- [`cut` went by the clocks of the cluster, though its own machine could tell that they were wrong](cut-goes-by-clocks-that-are-wrong-alike.md)
- [A jump of the only clock, or of most clocks, made a cut by age drop young links](jump-of-the-only-clock-makes-a-cut-drop-young-links.md)
- [Nodes that had missed a jump of the clocks, or had empty disks, outvoted those that saw it](nodes-that-missed-a-clock-jump-outvote-its-witnesses.md)
- [After a jump of all clocks, one node's restart or empty disk made the cluster accept the wrong time](one-new-disk-makes-all-accept-a-clock-jump.md)
- [After a restart, a minority of wrong clocks dated links on every node](restart-lets-a-minority-clock-stamp-links.md)
- [A machine that woke from a suspension dated its first links too early](suspended-machine-dates-links-too-early.md)
- [Heartbeats from before all machines were suspended outvoted the first after it](old-heartbeats-outvote-the-first-after-a-suspension.md)
- [The word `now` in a name was taken for the clock](word-now-in-a-name-is-taken-for-the-clock.md)
- [A slow clock that was put right in two steps made a cut delete new links](clock-put-right-in-two-steps-makes-a-cut-delete-new-links.md)
- [One start with a fast clock left a view empty for days](one-start-with-a-fast-clock-empties-a-view-for-days.md)
- [A new cluster cut by a time that nobody had checked](new-cluster-cuts-by-a-time-that-nobody-checked.md)
- [A staggered start was taken for a jump of the clocks](staggered-start-after-a-stop-is-taken-for-a-clock-jump.md)
- [A token expired by a time that was in doubt](token-expires-by-a-time-in-doubt.md)
- [Cuts that use `now` were refused while half of the members were down](cuts-by-now-are-refused-while-half-the-members-are-down.md)

## Backups and restores

- [One disk from before a wipe and restore overwrote the new cluster](disk-of-earlier-cluster-with-same-settings-is-accepted.md)
- [After a restore, a reader that resumed with its last number passed over new alerts](alerts-after-a-number-the-cluster-never-gave-stay-silent.md)
- [A hold that no longer compiled made every backup unrestorable](accepted-hold-makes-every-backup-unrestorable.md)
- [`backup` and `restore` never finished over 10 Mbit/s](backup-and-restore-never-finish-over-a-slow-link.md)
- [A sound backup with many holds that name a time zone could not be restored](backup-of-0.2.0-with-zoned-holds-cannot-be-restored.md)
- [`restore` took a mute with another `now` for the backup's own, and recorded a backup that was never made](restore-accepts-a-mute-with-another-now.md)
- [`restore --resume` brought back a removed watch or webhook and a lifted mute, and a new prefix cost all webhooks](resumed-restore-undoes-later-changes.md)
- [A cut after a restore deleted the links that a failed tagging was to spare](backup-drops-the-guard-of-a-failed-tagging.md)
- [`restore` left out mutes that were in force, and then set the watches](restore-leaves-out-mutes-that-are-in-force.md)
- [`restore` took another mute with the same id for the backup's](restore-takes-another-mute-with-the-same-id-for-the-backups.md)
- [`restore` replaced the new cluster's hold with the backup's weaker one](restore-weakens-a-newer-hold-in-silence.md)
- [`restore --resume` took any backup, and counted links twice](resume-with-another-backup-doubles-links.md)
- [A backup policy never ran beside one that was always due](backup-policy-never-runs-beside-one-that-is-always-due.md)
- [A backup succeeded though a page had landed under its mount, and its policy deleted the sound one](backup-succeeds-though-its-folder-was-remounted-and-cannot-be-restored.md)
- [A backup that shared a damaged file succeeded, and could not be restored](backup-that-shares-a-damaged-file-succeeds-and-cannot-be-restored.md)
- [A backup that was deleted while its folder was unmounted stayed in the store](deleting-a-backup-while-its-folder-is-unmounted-deletes-nothing.md)
- [A backup took an error inside a 200 for a saved file](backup-takes-an-error-in-a-200-reply-for-a-saved-file.md)
- [A copy through the command held a watch without its view, and its restore lost the later watches](folder-backup-keeps-a-watch-without-its-view-and-loses-later-watches.md)
- [A hold with two meanings came back from a backup with one](upgraded-hold-comes-back-narrower.md)
- [A leader that was paused during a restore overwrote a newer hold](woken-leader-of-a-finished-restore-overwrites-a-newer-hold.md)
- [A manifest that landed after its backup was deleted stopped all deleting](late-manifest-of-a-deleted-backup-stops-all-deleting.md)
- [A paused restore from a plain folder woke and overwrote a newer hold](woken-folder-restore-overwrites-a-newer-hold.md)
- [A restore failed for good once a slow clock was put right](restore-fails-for-good-once-a-slow-clock-is-put-right.md)
- [A restore gave a view that is never refreshed a new `now`](restore-moves-a-fixed-views-now-and-its-watch-goes-deaf.md)
- [A restore took the backup of a copied cluster for the real one's](restore-takes-the-backup-of-a-cloned-cluster-for-the-real-ones.md)
- [A restore was complete, though one of its views had failed](restore-is-complete-though-a-view-that-was-ready-has-failed.md)
- [A resumed restore gave a view back to its old owner](resumed-restore-gives-a-view-back-to-its-old-owner.md)
- [A short jump of the clock deleted a policy's earlier backups](short-clock-jump-deletes-a-policys-earlier-backups.md)
- [A store that gives 404 to a delete stopped all deleting](store-that-gives-404-to-a-delete-stops-all-deleting.md)
- [A woken node counted, and began a backup of, a half-restored cluster](woken-node-counts-and-backs-up-a-half-restored-cluster.md)
- [Adding the tokens to a trial restore turned the real webhooks on](adding-the-tokens-to-a-trial-restore-turns-the-real-webhooks-on.md)
- [After a restore from a plain folder broke off, the cluster answered from part of the links](folder-restore-that-broke-off-answers-from-part-of-the-links.md)
- [One damaged manifest stopped the restore of every backup in its store](one-damaged-manifest-stops-the-restore-of-every-backup.md)
- [One hung folder stopped the backups to every store](one-hung-folder-stops-the-backups-to-every-store.md)
- [One jump of the clock silenced the warning of an overdue backup](one-clock-jump-dates-all-later-backups-ahead-and-silences-the-overdue-alert.md)
- [Sensors can fill a cluster during its restore, which then waits for room](sensors-overfill-a-cluster-during-its-restore-and-it-never-answers.md)
- [Two uploads that were damaged on the way failed a backup](two-uploads-damaged-on-the-way-fail-a-backup.md)
- [A backup that was made after a purge kept the cut's links](backup-after-a-purge-keeps-its-links.md)
- [A controller that had gone back wrote a finished backup again](controller-that-went-back-rewrites-a-finished-backup.md)
- [A copy of a cluster deleted the original's backups](copy-of-a-cluster-deletes-the-originals-backups.md)
- [A hold in an older backup came back narrower](hold-in-a-backup-of-020-comes-back-narrower.md)
- [A restore by an earlier command answered from part of the links](restore-by-the-old-command-answers-from-part-of-the-links.md)
- [A restored cluster counted an earlier jump of the clock as age](restore-counts-a-jump-of-the-clock-as-age.md)
- [A restore ended before its views were built](restore-does-not-wait-for-its-views.md)
- [A restore revived tokens that were revoked after its backup](restore-revives-a-revoked-token.md)
- [Resuming after any failure left out a backup's hold](resume-after-another-failure-drops-the-backups-hold.md)
- [Resuming a finished restore forgot its notes](resume-forgets-the-notes-of-a-finished-restore.md)
- [Resuming a trial restore from a program turned the webhooks on](resumed-trial-over-http-turns-the-webhooks-on.md)
- [A reused id of a backup lost the hold of its unfinished taggings](reused-backup-id-loses-the-hold-of-a-tagging.md)
- [A person who was shut out returned after a rename or a restore](shut-out-person-returns-under-a-new-name.md)
- [One newer backup kept 0.3.0 from restoring any in the store](way-back-to-030-fails-once-the-store-has-one-newer-backup.md)
- [A backup with many watches of 0.3.0 could not be restored](backup-with-watches-of-030-cannot-be-restored.md)
- [A copy of a cluster erased the store's list of people who are shut out](copy-of-a-cluster-erases-who-was-shut-out.md)
- [A copy that was taken during a backup deleted the original's only backup](copy-taken-during-a-backup-deletes-the-originals-only-backup.md)
- [A deleted backup's links stayed in the store](deleted-backups-links-stay-in-the-store.md)
- [Resuming a restore from a folder left out a backup's hold](folder-restore-resumed-after-another-failure-drops-the-hold.md)
- [A resumed restore never shut out the people that it had missed](resume-never-shuts-out-the-people-that-it-missed.md)
- [Sensors with long names still filled a cluster during its restore](sensors-with-long-names-still-overfill-a-restore.md)
- [A token that a restored cluster had revoked came back](token-revoked-in-a-restored-cluster-returns.md)
- [Disks from the middle of a backup could spoil or delete it](disks-from-the-middle-of-a-backup-spoil-it.md)
- [A failed view took a ready one's memory in a restore](failed-view-takes-a-ready-ones-memory-in-a-restore.md)
- [A restore missed revocations that the store had known](revocations-leave-with-the-last-backup.md)
- [A store that never answered a deletion held up the others](silent-store-delays-the-other-stores.md)
- [A copy through the command kept a cut's links while a backup to a store ran](copy-beside-a-stored-backup-keeps-a-cuts-links.md)
- [A restore whose forest did not fit waited without saying why](restore-that-does-not-fit-waits-without-a-reason.md)
- [A signal left half a backup's folder](signal-leaves-half-a-backups-folder.md)
- [Taggings swelled a shared page beyond what a restore can save](taggings-swell-a-shared-page-beyond-what-a-restore-takes.md)
- [A failed backup's files stayed in the store](failed-backups-files-stay-in-the-store.md)
- [Backups piled up in silence before the finalize](backups-pile-up-in-silence-before-the-finalize.md)
- [A copy of a cluster could replace the manifest of the original's backup](copy-replaces-the-originals-manifest.md)
- [A restore before the finalize barred the way back](restore-before-the-finalize-bars-the-way-back.md)
- [A retention hold that was restored from a backup of 0.3 ignored when links arrived](a-restored-retention-hold-ignores-arrival.md)
- [A second restore after a trial and a cut stopped all answers](a-second-restore-after-a-cut-stopped-all-answers.md)
- [The command of 0.3.1 made a backup whose watches could not be restored](command-of-031-backs-up-watches-without-their-new-fields.md)
- [A comment in a hold or a view spoiled its restore](comment-in-a-hold-or-view-spoils-its-restore.md)
- [Before the finalize, a copy of a cluster deleted the original's backup](copy-deletes-the-originals-backup-before-the-finalize.md)
- [The first restored watches took the others' room](first-restored-watches-take-the-others-room.md)
- [One refused watch ended a restore](one-refused-watch-ends-a-restore.md)
- [A restore did not ask for the sites of old tokens](restore-does-not-ask-for-old-tokens-sites.md)
- [A restore forgot the sites that senders had stated](restore-forgets-the-sites-that-senders-stated.md)
- [A restored cluster joined the accounts of two domains with one short name](restore-forgets-who-named-a-realm.md)
- [A cluster that had passed the guide's test refused every restore](tested-cluster-refuses-every-restore.md)

## Upgrades

- [Moving a node's folder deleted links that a cut of 0.2.0 had kept](moved-folder-loses-what-an-old-cut-kept.md)
- [After an upgrade, the larger reserve for a cut can stop answers](upgrade-with-the-larger-reserve-stops-answers.md)
- [After an upgrade from 0.1, a cut filled the disks](cut-after-upgrade-from-0.1-overfills-the-disks.md)
- [A machine that is lost in the upgrade from 0.1 leaves shards down, and the status says to wait](upgrade-with-one-lost-node-never-recovers.md)
- [A backup by the command of 0.1 had no holds and no watches](backup-by-the-old-command-loses-holds-and-watches.md)
- [A hold of 0.2.0 with a pattern near the limit of size kept every link](bound-on-patterns-voids-a-hold-of-0.2.0.md)
- [A restored tag made replicas disagree about a tagging of 0.2.0](restored-tag-splits-replicas-over-an-old-tagging.md)
- [A replica that was away when 0.2.0 lost a tag disagreed about later taggings](replica-that-missed-the-lost-tag-still-splits.md)
- [A backup left out a tagging that had failed and been retired under 0.2.0](backup-omits-a-retired-failed-tagging.md)
- [Restoring a lost tag brought back a link that 0.2.0 had dropped](restored-tag-brings-back-a-link-that-0.2.0-dropped.md)
- [The groups that 0.2.0 built while a tag was lost stayed wrong](groups-built-while-a-tag-was-lost-stay-wrong.md)
- [A tagging that had failed under 0.2.0, and had been retired, stopped no later cut](retired-tagging-of-0.2.0-stops-no-cut.md)
- [The jobs that 0.2.0 had stored still used each node's own rules for a time zone](stored-jobs-use-each-nodes-own-zone-rules.md)
- [One wrong clock at the upgrade from 0.1 dated all old links, for good](upgrade-dates-old-links-by-one-wrong-clock.md)
- [After the upgrade, a cut still ran without the tags of a tagging that had failed under 0.2.0](upgrade-runs-a-cut-behind-a-failed-tagging.md)
- [After the upgrade, holds with many uses of a time zone stopped every cut](upgrade-with-zoned-holds-stops-every-cut-in-silence.md)
- [A batch that was saved before an upgrade is called unsaved after it](batch-saved-before-the-upgrade-is-called-unsaved-after-it.md)
- [Before an upgrade was finalized, a restored folder brought dropped names back](unfinalized-node-restored-with-cp-answers-with-cut-links.md)
- [The upgrade dropped links that only a late node had](upgrade-drops-links-that-only-a-late-node-had.md)
- [The upgrade froze all views if the cluster had ever been stopped](rolling-upgrade-freezes-views-after-a-stop-long-ago-and-loses-alerts.md)
- [An upgrade from 0.1 or 0.2 stayed at the first feature level](upgrade-from-02-stays-at-level-1-though-the-guide-says-no-finalize.md)
- [A person who was signed in at the upgrade returned under a new name](person-signed-in-at-the-upgrade-returns-under-a-new-name.md)
- [Nodes of 0.3.0 refused `watch add --verbatim`](verbatim-is-refused-by-nodes-of-030.md)
- [A client was no witness after a restore or an upgrade](client-is-no-witness-after-a-restore-or-an-upgrade.md)
- [A backup policy deleted nothing until the upgrade was finalized](policy-deletes-nothing-until-the-finalize.md)

## Questions and views

- [A deposed leader forgot the new members, and a later partition gave two leaders](deposed-leader-forgets-the-new-members.md)
- [Watermarks went back for a client after a status or a dry run](clients-forget-watermarks-and-answers-go-back.md)
- [Exact hubs miscounted names that collide under every key](exact-hubs-undercount-names-that-hash-alike.md)
- [An exported tree with a link of over 16 tags did not load again](exported-tree-with-many-tags-does-not-load.md)
- [A search for an IPv6 network missed some spellings of its addresses](ipv6-search-misses-addresses-with-dotted-end.md)
- ["Links ever saved" counted batches without links](links-ever-saved-counts-batches-without-links.md)
- [A `where` with a list of 1,000 names was refused as "not valid HTTP"](long-where-is-refused-as-bad-http.md)
- [When 18 analysts listed a hub's neighbours, all got empty pages for ever](neighbors-of-a-hub-never-come-when-18-ask.md)
- [A search left out thousands of names in the middle of its list](search-skips-names-in-the-middle.md)
- [A cursor of small groups got 409 when a stage retired](small-groups-cursor-dies-when-a-stage-retires.md)
- [A search for an IPv6 network found names that are no addresses](ipv6-search-finds-hardware-addresses.md)
- [A search for an IPv6 network missed `dc:2001:db8::1`](ipv6-search-misses-a-short-address-behind-dc.md)
- [A search for an IPv6 network missed an address behind a prefix such as `dc:`](ipv6-search-misses-an-address-behind-a-hexadecimal-prefix.md)
- [Members, trees and paths of a group that spans thousands of stages might never be answered](members-over-thousands-of-stages-time-out.md)
- [Neighbours were in another order than search results](neighbors-are-in-utf-16-order.md)
- [A new listing of a hub's neighbours waited for as long as others paged](neighbors-wait-for-as-long-as-others-page.md)
- [A search for a miswritten network found nothing, and said no more](search-of-a-miswritten-network-is-an-all-clear.md)
- [A search refused the beginning of a real name](search-refuses-the-beginning-of-a-real-name.md)
- [A search for a mistyped network said that nothing matches](search-for-an-impossible-network-finds-nothing.md)
- [A search gives no names while a large index is being built (open)](search-gives-no-names-while-the-index-is-built.md)
- [A slow chain in the forest left the search for a shortest path no time](slow-chain-leaves-no-time-for-the-shortest-path.md)
- [A path on a very long chain holds its stage for seconds (open)](path-on-a-long-chain-holds-its-stage.md)
- [Two listings of one hub at one watermark got only empty pages](two-listings-of-one-hub-replace-each-others-count.md)
- [A cut hid a match in a view that was being built](cut-hides-a-match-in-a-building-view-and-audits-nothing.md)
- [A cut that had waited a minute skipped the check of a healthy view](cut-that-waited-a-minute-skips-the-check-of-a-healthy-view.md)
- [A node that woke after a cut went on with a dry run that had counted the deleted links](woken-node-continues-a-dry-run-with-deleted-links.md)
- [A full page of members always timed out, and stalled the ring](full-page-of-members-always-times-out-and-stalls-the-ring.md)
- [The indexer warned of a missing late file](indexer-warns-of-a-missing-late-file.md)
- [A view's warning about its refresh kept an old reason](refresh-warning-keeps-an-old-reason.md)
- [A failed view was not built again when another was dropped](failed-view-is-not-built-again-when-another-is-dropped.md)
- [A large page of members ended early on a slow network](large-page-ends-early-on-a-slow-network.md)
- [A search with many names to verify never became complete](search-never-completes-with-many-names-to-verify.md)
- [A mirror kept the links that were given up with `accept-gap`](a-mirror-keeps-links-that-were-given-up.md)
- [After a restore, a reader of changes passed over merges in silence](a-reader-of-changes-is-silent-after-a-restore.md)
- [A search for an address at a site found nothing, and suggested nothing](a-search-for-an-address-at-a-site-suggests-nothing.md)
- [An export without entities had no file](an-empty-export-has-no-file.md)
- [An export to a store that refused its files ran for ever](an-export-that-may-not-write-never-ends.md)
- [An export under a used id was done, though its folder was gone](an-export-under-a-used-id-writes-nothing.md)
- [DuckDB misread a CSV export whose first quoted name came late](duckdb-misreads-a-csv-export.md)
- [Links with many tags stopped every reader of changes, and the export of a tree](many-tags-stop-changes-and-trees.md)
- [Only the nodes' own user could read an export in a shared folder](only-the-nodes-user-can-read-an-export.md)

## Watches and alerts

- [A few viewers who read a long watch ran the controller's node out of heap](reading-a-long-watch-kills-nodes.md)
- [After a change of targets, a name that reached the new target never alerted](alert-lost-after-change-of-targets.md)
- [A cut on a slow network hid connections from the watches](alert-lost-when-a-cut-goes-ahead-unchecked.md)
- [A match just before its watch was replaced never alerted](alert-lost-when-its-watch-is-replaced.md)
- [A watch that a feed kept lengthening raised no alert during a scan](growing-watch-never-alerts-during-a-scan.md)
- [A watch on a target without its prefix got no warning](watch-target-without-a-prefix-never-alerts-and-no-warning.md)
- [A webhook that answered 2xx with a slow or misdeclared body got one alert for ever](webhook-2xx-not-accepted.md)
- [A receiver that came back after an outage stalled the cluster](webhook-backlog-stalls-the-cluster.md)
- [An analyst could fill the audit log by changing watches](analyst-fills-the-audit-log-through-watches.md)
- [A long watch could not be read, or backed up, while links arrived](long-watch-cannot-be-read-or-backed-up-during-ingest.md)
- [A watch took names that no log can give, in silence](watch-on-a-name-that-no-log-can-have-is-silent.md)
- [Removing a watch lost its due alerts once a job had waited for two minutes](removing-a-watch-loses-its-due-alerts.md)
- [A webhook whose 2xx reply had a malformed header got one alert for ever](webhook-2xx-with-a-malformed-header.md)
- [A feed's international domain was watched as another domain](feed-watches-another-spelling-of-an-international-domain.md)
- [A jump of the clock made watches pass over a name that had not expired](clock-jump-makes-a-watch-pass-over-an-unexpired-name-for-good.md)
- [A million watched names and their alerts killed the nodes](a-million-watched-names-and-their-alerts-kill-the-nodes.md)
- [A tiny watched view blocked every cut on a nearly full disk](tiny-watched-view-blocks-every-cut-on-a-full-disk.md)
- [A view that was late for a job swallowed a second alert](late-view-swallows-a-second-alert-and-audits-nothing.md)
- [A watch accepted networks and suffixes that can never match](watch-accepts-networks-and-suffixes-that-can-never-match.md)
- [A watch that gained targets never said that a name was connected](watch-that-gains-targets-never-alerts.md)
- [Changing a watch in a view that was being built lost its alerts](change-of-a-watch-in-a-building-view-loses-its-alerts.md)
- [Long watched suffixes and an alert storm killed the nodes at every start](long-watched-suffixes-and-alerts-kill-the-nodes-at-every-start.md)
- [Raising `max_alerts` during a check lost the alerts over the old limit](raising-max-alerts-during-a-check-loses-alerts-for-good.md)
- [`--expire-days` cut short a feed's own `valid_until`](expire-days-cuts-short-a-feeds-own-valid-until.md)
- [Changes to a watch held off a cut for as long as they went on](changes-to-a-watch-hold-off-a-cut-for-as-long-as-they-go-on.md)
- [Feeds watched deleted MISP objects, and left out addresses with ports](feeds-watch-deleted-objects-and-leave-out-ports.md)
- [What became of the leads on watches and memory](leads-on-watches-and-memory.md)
- [A link raised no alert if its name expired before the watch was checked](link-raises-no-alert-if-its-name-expires-before-the-check.md)
- [One removal that waited made every new watch get 503](one-removal-that-waits-makes-every-new-watch-get-503.md)
- [A rebuild without room and any watch blocked every cut](rebuild-without-room-and-a-watch-block-every-cut.md)
- [A watched view that was far behind held up cuts and its own refresh](watched-view-that-is-far-behind-holds-up-a-cut.md)
- [Watches had no share of the memory budget](watches-have-no-share-of-the-memory-budget.md)
- [The watches in a failed view lost their alerts](watches-in-a-failed-view-lose-their-alerts.md)
- [One indicator got a whole feed refused](one-indicator-gets-a-whole-feed-refused.md)
- [A pattern with capitals from 0.3.0 does not alert for stored links](pattern-with-capitals-of-030-never-alerts-for-stored-links.md)
- [A watch that was set again and again could not be removed](watch-that-is-set-again-and-again-cannot-be-removed.md)
- [Turning `each_neighbor` off and on repeated a watch's alerts](each-neighbor-off-and-on-repeats-alerts.md)
- [A feed's domain with ß was not watched](feed-leaves-out-a-domain-with-sharp-s.md)
- [The pairs that a watch keeps were missing from one sum of the watches' memory](kept-pairs-are-missing-from-the-memory-of-watches.md)
- [Replacing a watch dropped its webhook's Authorization header](replacing-a-watch-drops-its-authorization.md)
- [A watch on a suffix with a final dot, or a defanged one, never alerted](watch-on-a-suffix-with-a-final-dot-or-defanged-never-alerts.md)
- [A long feed of private addresses was refused](long-feed-of-private-addresses-is-refused.md)
- [A Greek domain in capitals was watched and sought as another domain](domain-in-capitals-is-watched-as-another.md)
- [A feed that outgrew the room for networks repeated its alerts](feed-that-crosses-the-limit-on-networks-repeats-its-alerts.md)
- [A restored watch loses followed names when it is set again](a-restored-watch-loses-followed-names-when-it-is-set-again.md)
- [A wider pattern repeated the alerts of a watch with targets](a-wider-pattern-repeats-the-alerts-of-a-watch-with-targets.md)
- [A restored watch posted nothing, and the status did not say so](restored-watch-posts-nothing-in-silence.md)
- [A cut before the finalize lost a pattern's alerts](a-cut-before-the-finalize-loses-a-patterns-alerts.md)
- [A cut passed a watch on groups after 2.5 s](a-cut-passes-a-watch-on-groups-after-two-seconds.md)
- [A feed's domain whose label begins with an underscore was left out](a-feeds-domain-with-an-underscore-is-left-out.md)
- [A replaced watch with targets alerted twice](a-replaced-watch-with-targets-alerts-twice.md)
- [Removing a watch on a group, or a cut, lost the alert that was waiting](a-resting-watch-loses-its-waiting-alert.md)
- [A watch on the group of `account:root` never alerted](a-watch-on-the-group-of-root-never-alerts.md)
- [Following sites stopped or killed the controller](following-sites-stops-or-kills-the-controller.md)
- [One watch with a long `follows` list killed the node that took it](long-follows-list-kills-a-node.md)
- [Watches missed renamed machines, accounts and addresses](watches-miss-renamed-machines-accounts-and-addresses.md)

## Access and the audit log

- [A removed node still managed tokens and served the audit log](removed-node-still-serves-tokens-and-audit.md)
- [A revoked secret came back when a rotation gave it to a token](revoked-secret-comes-back-through-a-rotation.md)
- [A revoked token could still cut, or make an admin token, through a slow body](revoked-token-still-cuts-and-mints-tokens-through-a-slow-body.md)
- [`init --add` overwrote the authority's key](init-add-overwrites-the-authoritys-key.md)
- [`audit --after` was silent about a number that the cluster had never given](audit-after-a-number-never-given-is-silent.md)
- [`check` called a folder sound that had lost its audit log](check-calls-a-folder-without-its-audit-log-sound.md)
- [`drain` and `remove` lose the part of the audit log that the other nodes have not copied yet](drain-loses-the-audit-log-that-new-nodes-have-not-copied.md)
- [Emptying the disks in turn lost the audit log](emptying-disks-in-turn-loses-the-audit-log.md)
- [A removed node that still ran went on copying the metadata](removed-node-copies-the-metadata.md)
- [A valid token got 401](valid-token-gets-401.md)
- [A node that was away at its removal got later tokens and predicates](node-that-missed-its-removal-gets-later-secrets.md)
- [A node that waits to be added already gets the metadata](node-that-is-no-member-gets-the-metadata.md)
- [Members relay their requests through a node that was removed](requests-are-relayed-through-removed-nodes.md)
- [A second `token rotate` ended the secret that all sensors used](rotating-again-ends-the-secret-in-use.md)
- [`token create` printed a secret that was never valid](token-create-prints-a-secret-that-is-never-valid.md)
- [A hunter hid and deleted links by tagging them](hunters-tag-lets-a-mute-hide-links-and-a-policy-delete-them.md)
- [A large lookup was answered, but never logged](large-lookup-is-answered-but-never-in-the-question-log.md)
- [An address that only UserInfo called unverified was accepted](address-that-userinfo-calls-unverified-is-accepted.md)
- [The audit log missed requests that got 403](audit-log-misses-refusals.md)
- [Certificates could all expire with no warning](certificates-expire-with-no-warning.md)
- [The question log lost lines, and one user could push out those of the others](question-log-loses-lines-and-one-user-pushes-out-the-others.md)
- [A removed node's key could still pose as a member](removed-nodes-key-still-poses-as-a-member.md)
- [A saved batch was called unsaved after its token's site changed](retry-after-a-change-of-site-is-called-unsaved.md)
- [A flood pushed out other users' old lines of the question log](flood-pushes-out-old-files-of-the-question-log.md)
- [A removed node gave senders a final 409](removed-tls-node-answers-409-and-senders-give-up.md)
- [A session outlasted the closing of its account](session-outlasts-its-account.md)
- [The cluster went on refreshing the tokens of expired sessions](expired-sessions-are-still-refreshed.md)
- [The status did not show that a token awaited its site](status-is-silent-about-an-awaited-site.md)
- [A crash hid which routes a token had tried](crash-hides-which-routes-a-token-tried.md)
- [A session kept the role of a group that the person had left](session-keeps-the-role-of-a-group-that-was-left.md)
- [UserInfo with other groups than the ID token ended sound sessions](userinfo-with-other-groups-ends-sound-sessions.md)
- [A misspelled name cost a token its larger quota](misspelled-token-loses-its-larger-quota.md)

## Limits on requests and memory

- [A sensor token that flooded /metrics stopped the node, or stalled the cluster](a-sensor-flooding-metrics-stops-a-node-or-stalls-the-cluster.md)
- [One accepted predicate blocked all questions about links for minutes](one-accepted-contains-predicate-blocks-link-questions-for-minutes.md)
- [One log record stopped all ingest on every node that it was sent to](one-log-record-stops-all-ingest-for-hours.md)
- [One viewer's lookups got nine in ten of everybody else's questions refused](one-viewers-lookups-lock-out-all-questions.md)
- [One viewer's paths and trees over large links ran a node out of heap](paths-of-large-links-kill-the-node.md)
- [Pipelined requests, sent with no token, filled a node's heap](pipelined-requests-without-a-token-take-every-nodes-heap.md)
- [Refused regular expressions stayed in a cache, and 60 questions stopped a node](refused-regexes-stay-cached-and-a-viewer-stops-every-node.md)
- [Requests with thousands of tiny headers filled a node's heap](requests-with-many-headers-take-a-nodes-heap-without-a-token.md)
- [Slow bodies, sent with no token, took all of a node's connections](slow-bodies-without-a-token-lock-all-clients-out-of-a-node.md)
- [A body with a broken chunk got no reply](broken-chunk-gets-no-reply.md)
- [A body that a busy node cannot parse in time never gets a final refusal (open)](busy-node-gives-a-slow-body-no-final-refusal.md)
- [A costly mute, cut, hold or dry run held a node's loop for seconds](costly-predicate-holds-a-loop-for-seconds.md)
- [A leader with more memory admits more producers than its followers can hold](larger-leader-admits-more-producers-than-a-follower-holds.md)
- [One node's slow link made the healthy nodes run out of heap](one-slow-link-kills-healthy-nodes-with-oom.md)
- [A password that was typed into a user name became an entity that every viewer could search](password-in-a-user-name-becomes-an-entity.md)
- [A pipelined request's body could be read without a bound while its token was checked](pipelined-request-is-read-while-it-is-paused.md)
- [One sensor's producers could fill the heaps of a cluster that had shrunk](producers-of-one-sensor-fill-the-heaps-of-a-shrunk-cluster.md)
- [Long URLs without a token took a node's heap](long-urls-without-a-token-take-a-nodes-heap.md)
- [The health checks refused `HEAD`](health-checks-refuse-head.md)
- [A client that closes its sending half gets no reply](half-closed-client-gets-no-reply.md)
- [A reply can take over five seconds on a saturated node (open)](replies-take-over-five-seconds-on-a-saturated-node.md)
- [A batch on a resumed TLS 1.2 session was cut off without a reply](resumed-tls-1.2-upload-is-cut-off.md)
- [A second TLS hello, or the rest of a split one, was not paced](second-tls-hello-is-not-paced.md)
- [A viewer's pattern with many alternatives stopped nodes](short-pattern-with-many-alternatives-stops-nodes.md)
- [Each start reads the whole history, and the heap grows between snapshots](the-heap-grows-and-the-history-is-read-whole.md)
- [A token could overdraw its rate by many large batches at once](token-overdraws-its-rate-with-many-large-batches.md)
- [A node cut off all but 128 uploads whose heads had about 1 KB](uploads-with-a-1-kb-head-are-cut-off-beyond-128.md)
- [A mapping with `(?i)` and a wide range of characters spun a core for ever](a-mapping-with-a-caseless-unicode-range-spins-cores-for-ever.md)
- [Mappings within their limits took every node's heap](mappings-within-their-limits-take-every-nodes-heap.md)
- [The shares of a node's heap added up to more than the heap](shares-add-up-to-more-than-the-heap.md)
- [A large batch never fitted into queues whose limit was lowered](large-batch-never-fits-a-lowered-queue.md)
- [A few unread replies of the bulk API killed a node](unread-bulk-replies-kill-a-node.md)
- [Unread refusals of a token with a rate killed a node](unread-refusals-kill-a-node.md)

## Log formats and names

- [A log's `-` for no name became `domain:-`, and joined unrelated clients](dash-for-no-host-name-joins-unrelated-clients.md)
- [ECS mixed `client.ip` with `source.port`, so the resolver became the client](ecs-takes-the-resolver-for-the-client.md)
- [`send` of a JSON array that was cut short exited with 0](send-calls-a-json-array-that-is-cut-short-done.md)
- [`send` saved links that nobody saw from a damaged gzip file](send-saves-invented-links-from-a-damaged-gzip.md)
- [A log field's values after the first 256 gave no link, and the reply did not say so](values-past-a-fields-first-256-vanish-in-silence.md)
- [zstd that begins with a skippable frame was not recognised](zstd-from-pzstd-is-not-recognised.md)
- [A start time that was never set dated a link 1970](unset-start-dates-a-link-1970.md)
- [A Kerberos principal with an instance lost its realm in ECS and OCSF](principal-with-a-slash-loses-its-realm.md)
- [A stray line that began with a bracket cost every row of a batch of Zeek's TSV](zeek-stray-bracket-costs-a-batch.md)
- [Logons from `0.0.0.0` joined unrelated accounts](logon-from-the-unspecified-address-joins-accounts.md)
- [Accounts whose realms share their first label, and equal private addresses at two sites, become one entity](realms-and-sites-become-one-entity.md)
- [A multipart post was read as links](multipart-post-is-read-as-links.md)
- [`send` dropped all good records after a `null` in a JSON array on one line](send-drops-the-rest-of-a-json-array-after-a-null.md)
- [One stray byte between JSON objects on one line lost all the objects after it](stray-byte-loses-the-rest-of-a-line-of-objects.md)
- [A CEF line inside JSON was read together with the JSON](cef-inside-a-shippers-json-is-read-with-the-json.md)
- [A document with `@timestamp` and a line in `message` got 201 and gave no link](bulk-takes-any-stamped-document-for-ecs-and-saves-nothing.md)
- [A firewall's record with `src` and `dst` was saved as a plain link](parsed-firewall-record-is-taken-for-a-plain-link.md)
- [A flow log's header stopped applying part of the way through a request](agent-request-forgets-the-flow-logs-header.md)
- [A line of Zeek, Suricata or Okta in `message` was refused](bulk-refuses-a-line-of-zeek-or-suricata-in-message.md)
- [A machine's account became the asset of another realm](machine-account-goes-to-the-asset-of-another-realm.md)
- [A node that had been paused saved logs under the old assets, mapping and site](woken-node-saves-logs-under-the-old-assets-mapping-and-site.md)
- [A shared short realm and an unstated site join strangers](short-realm-and-unstated-site-join-strangers-though-the-records-differ.md)
- [A stray line of JSON cost all of Zeek's rows after it](stray-json-costs-zeeks-rows.md)
- [A translated direction cost the computer its links](windows-loses-the-computer-when-the-direction-is-translated.md)
- [CEF dropped allowed traffic for letters in its name, and misread some keys](cef-misreads-names-and-keys.md)
- [Inbound RDP and WinRM were saved from the server to the client](windows-turns-inbound-connections-round.md)
- [Mappings dropped a domain that was asked for over loopback](mappings-drop-a-domain-asked-for-over-loopback-and-no-alert-comes.md)
- [Okta's sign-in through another provider gave no link](okta-skips-sign-ins-through-an-identity-provider.md)
- [One Zeek log's header cost the rows of the others in its request](filebeats-zeek-rows-are-lost-beside-another-logs-header.md)
- [One cut `{"records":[…]}` cost every later line of its file](one-cut-line-of-wrapped-records-loses-all-later-lines.md)
- [One failed logon took a realm's short name](failed-logon-takes-a-realms-short-name.md)
- [Several records in one event were read as one](lines-of-one-agent-event-are-read-as-one-record.md)
- [The web logs of Palo Alto and FortiGate gave no link to the domain](cef-misses-the-urls-of-common-firewalls.md)
- [The wider CEF rules misread records that 0.3.0 read rightly](cef-regressions.md)
- [Two spellings of an account gave a self-link, and a short name hid an asset](two-spellings-give-a-self-link-and-a-short-name-spoils-a-whole-one.md)
- [A fix for short realms renamed Windows accounts](upgrade-renames-windows-accounts.md)
- [A further sensor without a site joined strangers at a desk that has sites](further-sensor-joins-unstated-sites.md)
- [A refused batch kept a realm's short name reserved](refused-batch-keeps-a-realm-reserved.md)
- [A whole logon of ECS was replaced by its `event.original`](parsed-logon-is-replaced-by-its-original-line.md)
- [Records with a local time were acknowledged and dropped, unless a mapping read them](local-times-are-dropped-outside-mappings.md)
- [A domain account became local at a server named after the company](a-domain-account-becomes-local.md)
- [A guess came before the default format, and its records got success without a link](a-guess-beats-the-default-format.md)
- [A local account had two names](a-local-account-has-two-names.md)
- [A mapping took an address that it could not read for a missing one](a-mapping-takes-a-bad-address-for-a-missing-one.md)
- [A neighbouring zone's abbreviation was read as the stated zone](a-neighbouring-zone-is-read-as-the-stated-one.md)
- [Zeek's remote call without a pipe was skipped in silence](a-remote-call-without-a-pipe-is-skipped.md)
- [A service account was a host in Windows' logs and an account in Zeek's](a-service-account-has-two-names.md)
- [A stated realm was ignored if the machine's name had its first label](a-stated-realm-is-ignored.md)
- [A stated zone overrode the zone that the record gave](a-stated-zone-overrides-the-records-own.md)
- [Flow rows in the default layout were read by another stated layout of 14 columns](default-flow-rows-are-read-by-another-layout.md)
- [A table's `root`, and Windows' `..localmachine`, joined all their machines](local-names-that-joined-strangers.md)
- [One log's header cost other logs their rows, if the events named no file](one-logs-header-costs-other-logs-their-rows.md)
- [Two machines with one short name shared their local accounts](two-machines-share-their-local-administrator.md)
- [Zeek's rows under stated columns got success and gave no link](zeeks-rows-under-stated-columns-give-no-link.md)

## Tables and edge lists

- [The titles `from` and `to` won over titles of addresses](csv-vague-pair-wins-over-src-ip.md)
- [A CSV header after a comment was ignored, and the rows were read by the default columns](csv-header-after-a-comment-is-ignored.md)
- [A row that began one of `send`'s batches was taken for a CSV header](csv-row-amid-a-file-is-taken-for-a-header.md)
- [A CSV column `source` won over the column `src`](csv-source-column-wins-over-src.md)
- [In joined CSV files, a later header with `client` or `from` was saved as a link](later-csv-header-is-saved-as-a-link.md)
- [A comment with three commas made every row of four or five columns unreadable](csv-a-comment-costs-every-row.md)
- [One bad first row made every row of four or five columns unreadable](csv-one-bad-first-row-costs-the-whole-log.md)
- [A dash for no name in CSV joined all the hosts that had it](csv-dash-for-no-name-joins-hosts.md)
- [A CSV date such as 20260101 became a time in 1970](csv-date-is-read-as-seconds.md)
- [A CSV header that was not UTF-8 was skipped, and the rows were read by position](csv-header-that-is-not-utf-8-is-ignored.md)
- [A CSV header with a hash and spaces passed for a remark](csv-header-with-a-hash-and-spaces-is-dropped.md)
- [A later CSV header of addresses was saved as a link](csv-later-header-with-client-ip-is-saved-as-a-link.md)
- [The text of a CSV cell that spans lines became links, and a file with CR line ends vanished](csv-line-breaks-invent-links-or-drop-a-file-in-silence.md)
- [A remark or a row passed for a CSV header, and a header of two titles for a link](csv-mended-headers-break-other-files.md)
- [Wireshark's CSV was dated 1970, with no warning](csv-of-wireshark-is-dated-1970.md)
- [One bad first row made all of a CSV file without a header unreadable](csv-one-bad-first-row-makes-the-whole-file-unreadable.md)
- [A CSV row `client,server` became the header, and later rows lost their times and tags](csv-row-client-server-is-taken-for-a-header.md)
- [The CSV columns `source` and `source_name` won over `src_host` and `client_ip`](csv-source-still-wins-over-src-host-and-clientip.md)
- [A space after a comma of CSV became part of a name or a tag](csv-space-after-a-comma-is-part-of-a-name.md)
- [CSV tags from a NumPy array became one odd tag](csv-tags-of-a-numpy-array-become-one-tag.md)
- [A list of tags in a CSV file from pandas became one tag that no hold matched](csv-tags-of-pandas-become-one-odd-tag.md)
- [A CSV column `server` won over `dest_ip`](csv-takes-a-column-named-server-over-dest-ip.md)
- [A CSV column `SourceName` or `source_host` won over `client_ip` and `server_ip`](csv-takes-source-name-over-client-ip.md)
- [The text of a long CSV cell, or of one in which its writer paused, became links](csv-text-of-a-long-or-slow-cell-becomes-links.md)
- [Under a CSV title with a line break the wrong columns were linked, and a commented file with CR line ends vanished](csv-title-with-a-line-break-links-the-wrong-columns.md)
- [Under an unknown CSV header with an umlaut, a bracket or an empty title, the wrong columns were linked](csv-title-with-an-umlaut-or-bracket-links-the-wrong-columns.md)
- [Under unknown CSV titles with a dot or a digit, ports were saved as times in 1970](csv-unknown-titles-with-a-dot-or-digit-give-ports-as-times.md)
- [A CSV file with unknown titles was read by the default columns](csv-with-unknown-titles-is-read-by-the-default-columns.md)
- [A link without a sensor came back from a CSV export with the file's name as its sensor](exported-csv-link-gets-the-files-name-as-its-sensor.md)
- [A CSV export with hidden characters loaded again as other entities](exported-csv-loads-other-names.md)
- [An edge list with weights was dated 1970 with no warning](edges-with-weights-are-dated-1970.md)
- [`send` ended batches inside CSV cells that span lines, and their text became links](send-ends-batches-inside-csv-cells-and-invents-links.md)
- [A CSV export loaded with an extra apostrophe after a tab or a line break](csv-export-loads-with-an-apostrophe-after-a-tab-or-line-break.md)
- [A dash with a spreadsheet's apostrophe joined unrelated hosts](csv-guarded-dash-joins-unrelated-hosts.md)
- [A list of one tag was saved with its brackets](csv-list-of-one-tag-is-saved-with-its-brackets.md)
- [`send` of a table that was still being written saved half a name](send-of-a-table-that-is-still-being-written-saves-half-a-name.md)
- [In a table, a missing value behind its prefix joined strangers](csv-missing-value-behind-its-prefix-joins-strangers.md)
- [Flow rows with 14 columns in another order were misread](flow-rows-in-another-order-are-misread.md)
- [Mappings and tables misread some rarer fields](mappings-and-tables-misread-rare-fields.md)
- [Two quotes in a table with tabs swallowed the rows between them](quotes-in-a-table-with-tabs-swallow-rows.md)
- [CSV skipped short names, and rows with a cell of several lines, that 0.3.0 saved](csv-skips-short-names-and-cells-that-030-saved.md)
- [`send` saved the title of an edge list, and half of a line whose writer it could not see](send-saves-a-title-or-half-a-line.md)
- [A quote in a row that lacks a name hid other rows of a table with tabs](quote-in-a-row-without-a-name-hides-rows.md)
- [A node that woke from a pause saved tables under the old assets, site and zone](a-woken-node-saves-tables-under-old-settings.md)
- [A table's row or a link with a local time was skipped, and did not wait for its zone](local-times-in-tables-do-not-wait.md)

## The command line

- [A command that exited with 3 had placed a job under an id that it never printed](job-is-placed-under-an-id-that-is-never-printed.md)
- [`policy remove` and `hold lift` exited with 0 for a misspelt id](removing-a-misspelt-policy-or-hold-exits-0.md)
- [The commands printed some invisible characters as they were](commands-print-invisible-characters.md)
- [A killed `local restart` leaves a node that no later command finds](killed-restart-leaves-a-node-that-nothing-finds.md)
- [A listing that a cut overtook exited with 2 instead of 3](export-overtaken-by-a-cut-exits-with-2.md)
- [`lookup` called the first name of a file from Windows unknown](lookup-calls-the-first-name-of-a-windows-file-unknown.md)
- [`send` said that a line was not saved when most of it was](send-calls-a-line-not-saved-that-mostly-is.md)
- [`send` dropped readable links that shared a batch with over 50,000 unreadable rows](send-drops-good-rows-beside-many-bad-ones.md)
- [`send` guessed a wrong format, saved nothing or wrong names, and exited with 0](send-guesses-the-wrong-format-and-exits-0.md)
- [`send` could not load a large file over a slow link](send-never-finishes-over-a-slow-link.md)
- [A stopped `send` named a line far past unsaved ones](stopped-send-names-a-line-past-unsaved-ones.md)
- [Three options did something else than they said](options-that-meant-something-else.md)
- [A name that held the text of an escape was printed like the escaped character](a-name-prints-like-anothers-escape.md)
- [`connected` exited with 1, "not connected", when its JVM could not start](connected-exits-1-when-java-cannot-start.md)
- [Ctrl-C on a pipeline into `send` saved half a line](ctrl-c-on-a-pipeline-saves-half-a-line.md)
- [A killed `export` went on writing](killed-export-goes-on-writing.md)
- [`local add` gives the new node the last one's `trust-disk` and data folder](local-add-copies-the-last-nodes-disk-settings.md)
- [A command whose output went to a full disk exited with 130, and said nothing](output-to-a-full-disk-fails-in-silence.md)
- [A hold on a name as it was printed kept nothing](hold-on-a-name-as-shown-keeps-nothing.md)
- [A question's `--where` took a name as it was printed, and found nothing](questions-take-a-name-as-shown-and-find-nothing.md)
- [A tag that was named like a subcommand tagged nothing, and succeeded](tag-named-like-a-subcommand-tags-nothing.md)
- [The command `cut` deleted more links than it had asked about](cut-command-deletes-more-than-it-asked-about.md)
- [`--resume-at FILE:LINE` ignored the header above that line](resume-at-a-line-ignores-the-files-header.md)
- [`lookup` called every name of a list in UTF-16 unknown](lookup-calls-every-name-of-a-utf16-file-unknown.md)
- [`send` left out the last row of a finished temporary file](send-drops-the-last-line-of-a-finished-temporary-file.md)
- [`send` of a file that was truncated meanwhile saved half a name and exited with 0](send-of-a-file-that-is-truncated-meanwhile-invents-a-link.md)
- [`init --add` gave a new node the last node's zone](init-add-copies-the-zone.md)
- [`send` lost records of a tar archive, and all of a folder of symbolic links](send-loses-records-of-a-tar-archive-or-a-folder-of-links.md)
- [`check` called a folder sound though a view's forest was damaged](check-skips-the-forests-of-views.md)
- [A held command sent its old body again, and undid a newer change](held-command-sends-its-old-body-again.md)

## Following a log

- [`send --follow` forgot a CSV header when the file was emptied](follow-forgets-csv-header-after-truncation.md)
- [`send --follow` missed a truncation, skipped lines, and saved a name that nobody wrote](follow-misses-a-truncation.md)
- [`send --follow` read a JSON log as CSV after a rotation, and dropped every record in silence](follow-reads-json-as-csv-after-a-rotation.md)
- [`send --follow` skipped a whole file if the log was rotated twice while it was held up](follow-skips-a-whole-rotated-file.md)
- [`send --follow` kept no place, so each restart stored the whole file again](restarted-follow-stores-the-whole-file-again.md)
- [With `--skip-errors`, `send --follow` reads a late writer's cell as rows (open)](follow-reads-a-late-cell-as-rows.md)
- [`send --follow` lost the rows that waited after a stray quote in a rotated file](follow-loses-rows-that-wait-in-a-rotated-file.md)
- [`send --follow` did not send the rows after a stray quote in a rotated file, even with `--skip-errors`](follow-drops-the-rows-after-a-stray-quote.md)
- [`send --follow` sent over 64 missed files again and again](follow-repeats-files-without-end-after-65-missed.md)
- [After an upgrade, `send --follow` sent a file with long lines again](follow-resends-a-compressed-file-after-the-upgrade.md)
- [`send --follow` skipped a missed file if a neighbour's time lay in the future](follow-skips-a-file-beside-one-from-the-future.md)
- [`send --follow` skipped a log that was empty at its restart, and was then rotated into another folder](follow-does-not-hold-a-log-that-is-empty-at-a-restart.md)
- [With `copytruncate`, `send --follow` can lose lines that are written between the copy and the truncation](follow-cannot-read-what-copytruncate-destroys.md)
- [`send --follow` counted a batch twice if it was killed and then given another token](follow-counts-twice-after-a-kill-and-another-token.md)
- [`send --follow` dropped a whole first line if the last file had been moved away](follow-drops-a-whole-first-line-after-its-last-file-is-archived.md)
- [Restarted between an unknown CSV header and its first row, `send --follow` links the wrong columns](follow-forgets-an-unknown-csv-header-at-a-restart.md)
- [`send --follow` hung beside a large sparse file](follow-hangs-beside-a-sparse-file.md)
- [`send --follow` said nothing of a missed file whose name had nothing in common with the last](follow-is-silent-about-a-file-named-with-other-words.md)
- [`send --follow` lost or repeated lines when a writer came back to a file after 32 others](follow-is-silent-about-late-lines-in-a-closed-file.md)
- [`send --follow` said nothing if its first file was deleted before its first batch](follow-is-silent-when-its-first-file-ages-out.md)
- [`send --follow` lost, or doubled, lines that reached a rotated file late](follow-loses-lines-of-a-writer-that-reopens-late.md)
- [`send --follow` missed files that were rotated into another folder while it was down](follow-misses-files-in-another-folder.md)
- [`send --follow` sent a neighbour's log as its own](follow-sends-a-neighbours-log-as-its-own.md)
- [`send --follow` sent a short file twice if it grew during a listing](follow-sends-a-short-file-twice.md)
- [After a power cut on the sensor, `send --follow` stored the whole log a second time](follow-sends-the-whole-log-again-after-a-power-cut.md)
- [`send --follow` skipped a rotated file because of its time](follow-skips-a-file-by-its-time.md)
- [`send --follow` skipped a file that svlogd had rotated while it was down](follow-skips-a-missed-file-of-svlogd-in-silence.md)
- [`send --follow` skipped a missed file that began with the same records as another](follow-skips-a-missed-dump.md)
- [`send --follow` skipped a dump that was rotated as soon as it was written](follow-skips-a-dump-rotated-at-once.md)
- [`send --follow` sends a rotated dump again if it is edited, or lacks a late line (open)](follow-repeats-a-changed-dump.md)
- [`send --follow` can open a later file in place of the one that it listed (open)](follow-opens-a-later-file-with-the-same-inode.md)
- [`send --follow` sent old rotations again once their time had changed](follow-resends-old-rotations.md)
- [`send --follow` sent a rotation in xz or bzip2 as records](follow-reads-xz-as-records.md)
- [`send --follow` sends an edited log again (open)](follow-resends-an-edited-log.md)
- [`send --follow` skips a rotation such as `app.1.log` in silence after an empty start (open)](follow-is-silent-about-a-rotation-after-an-empty-start.md)
- [`send --follow` ended with code 2 if it started between a log's rename and its next file](follow-ends-if-it-starts-amid-a-rotation.md)
- [After a restart, `send --follow` called a short file lost, and then sent it again](follow-doubles-a-short-rotation.md)
- [`send --follow` skipped a missed file under a CSV header of over 4 KiB](follow-skips-a-missed-file-with-a-long-header.md)
- [`send --follow` skipped a rotated file that lay beside the log](follow-skips-a-missed-rotation-in-silence.md)
- [`send --follow` skipped missed files in silence if their suffixes differed in letters](follow-skips-files-dated-with-a-months-name-in-silence.md)
- [`send --follow` spoiled Zeek's rows after Zeek turned from JSON to TSV](follow-spoils-zeeks-rows-after-json.md)
- [`send --follow` ended at every start at a record of over 8 MiB](follow-stops-for-good-at-a-record-of-8-mib.md)
- [After a restart, `send --follow` took a missed file for the copy of one that had only a header](follow-takes-a-missed-file-for-the-copy-of-a-header-only-one.md)
- [`send --follow` skipped a `copytruncate` copy if it had last seen the log empty, or with only its header](paused-follow-misses-the-copy-of-a-log-that-was-empty.md)
- [`--follow` could not restart once a quiet log's last lines were rotated away](follow-cannot-restart-after-a-quiet-week.md)
- [`--follow` skipped a rotation after the clock was set back](follow-skips-a-rotation-after-the-clock-was-set-back.md)
- [`--follow` stopped after `copytruncate` had rotated an empty log](follow-stops-after-copytruncate-of-a-quiet-log.md)
- [`--follow` stopped when Zeek took over three seconds to archive a log](follow-stops-when-zeek-takes-seconds-to-archive.md)
- [`send --follow` lost a rotation that was made while it waited for archiving](follow-loses-a-rotation-made-while-it-waits-for-archiving.md)
- [`send --follow` could not resume a log that is a hard link](follow-cannot-resume-a-hard-link.md)
- [`send --follow` waited for a linked log to be archived](follow-of-a-linked-log-waits-for-the-log-itself.md)
- [`send --follow`, restarted between two archivings, lost the second file](follow-restarted-between-two-archivings-loses-the-second.md)
- [A followed edge list was stuck at a line of host names](follow-of-an-edge-list-is-stuck-at-a-line-of-host-names.md)
- [`send --follow` waited for another live log](follow-waits-for-another-live-log.md)
- [After a stop, `send --follow` could not tell new files from old ones](follow-cannot-tell-new-files-from-old-after-a-stop.md)
- [`send --follow` sent a rotation again that followed several empty ones](follow-sends-a-rotation-again-after-several-empty-ones.md)
- [`send --follow` lost its lock if its state was named after the log](follow-loses-its-lock-beside-the-log.md)
- [`send --follow` took rotations that it had sent for new ones](follow-stops-after-a-long-catch-up.md)
- [`send --follow` lost whole rotations when a signal stopped it](follow-loses-whole-rotations-at-sigterm.md)
- [`send --follow` took its own state for a missed rotation](follow-takes-its-own-state-for-a-rotation.md)
- [A frozen `send --follow` missed a rotation in silence](frozen-follow-misses-a-rotation.md)
- [`send --follow` skipped a rotation of a log whose name is a number](follow-skips-a-rotation-of-a-numbered-log.md)

## Kafka

- [`kafka` counted a quiet topic twice after a short restart, if its group was shared](kafka-counts-a-quiet-topic-twice-when-commands-share-the-group.md)
- [`kafka` counted messages twice after its token was changed in the documented way](kafka-counts-twice-after-the-documented-token-change.md)
- [`kafka` dropped a whole batch when it was started again with the format corrected](kafka-drops-a-batch-after-its-format-is-corrected.md)
- [`kafka` exited with code 2 if it was cut off just after a rebalance](kafka-exits-when-cut-off-during-a-rebalance.md)
- [`kafka` jumped over messages that Kafka's retention had deleted, and said nothing](kafka-passes-over-expired-messages-in-silence.md)
- [`kafka` saved a message's byte order mark as part of a name](kafka-saves-a-byte-order-mark-in-names.md)
- [`kafka` skipped new messages after a broker lost the end of its log](kafka-skips-messages-after-the-brokers-log-is-truncated.md)
- [`kafka` skipped the first messages of a topic that was created again](kafka-skips-the-start-of-a-recreated-topic.md)
- [A forgotten group of two members saved old messages again without asking](kafka-forgotten-group-begins-again-with-two-members.md)
- [`kafka` ended at an added partition that had old messages](kafka-ends-at-an-added-partition-with-old-messages.md)
- [`kafka` warned of lost links when Kafka had deleted only a transaction's marker](kafka-calls-a-transactions-marker-lost.md)
- [With `group.protocol=consumer`, a pause just before a commit can rewind `kafka`'s group](kafka-can-rewind-after-a-pause-before-its-commit.md)
- [`kafka` counted messages twice after it had been away for over a week](kafka-counts-twice-after-a-week-away.md)
- [One message that the token may not send ended `kafka` at every start](kafka-ends-at-every-start-for-one-forbidden-message.md)
- [`kafka` did not warn of a topic that was created again while it was stopped](kafka-is-silent-about-a-topic-recreated-while-it-was-down.md)
- [A paused member of `kafka` woke, moved the group's offsets back, and saved messages again](kafka-member-that-wakes-rewinds-the-group-and-counts-twice.md)
- [`kafka` read everything again when its offsets were copied to another Kafka cluster](kafka-reads-all-again-with-copied-offsets.md)
- [`kafka` read Zeek's rows by another log's header, and passed over them in silence](kafka-reads-zeek-rows-by-another-logs-header.md)
- [With one broker cut off, `kafka` went back to the start of a partition and saved it all again](kafka-rewinds-and-saves-all-again-when-a-broker-is-cut-off.md)
- [`kafka` took quadratic time for messages that are compressed one by one](kafka-takes-quadratic-time-for-compressed-messages.md)
- [A running `kafka` ended when a topic was created again some seconds after its deletion](kafka-ends-when-a-topic-is-created-again-while-it-runs.md)
- [After an outage of 33 s, `kafka` ended with 2 at every start](kafka-is-stuck-for-good-after-a-network-outage-of-33-seconds.md)
- [`kafka` counted messages twice after a commit that the network held](kafka-counts-twice-after-a-commit-that-the-network-held.md)
- [`kafka` did not warn of an added partition's expired messages](kafka-passes-over-an-added-partitions-expired-messages-in-silence.md)
- [`kafka` did not warn when Kafka had lost the end of an open batch](kafka-loses-the-end-of-an-open-batch-in-silence.md)
- [`kafka` lost the messages after a cut one](kafka-loses-the-messages-after-a-cut-one.md)
- [`kafka` saved nothing while one partition with an open batch had no leader](kafka-stops-every-partition-while-one-has-no-leader.md)
- [`kafka` lost a message that only the node could not read](kafka-loses-a-message-that-only-the-node-cannot-read.md)
- [`kafka` made dead letters of a leap day's CEF](kafka-makes-dead-letters-of-a-leap-day.md)
- [`kafka` lost an unread message once its mapping was put right](kafka-loses-the-unread-message-once-the-mapping-is-put-right.md)
- [`kafka` lost a message if the reply that named it as unreadable was lost](kafka-loses-a-message-with-the-reply-that-names-it.md)
- [`kafka` never got past a message that only the cluster could not read](kafka-never-passes-a-message-that-only-the-cluster-refuses.md)
- [`kafka` made dead letters of good messages after a tombstone](kafka-makes-good-messages-dead-letters-after-a-tombstone.md)
- [`kafka` stopped for good at one forbidden sensor, if its token stated the zone](kafka-stops-at-a-forbidden-sensor.md)

## Shippers and agents

- [The documented syslog-ng configuration lost records at each rotation by `copytruncate`](syslog-ng-loses-records-at-a-rotation.md)
- [A batch that a shipper retries counts twice](shippers-retries-count-twice.md)
- [The documented syslog-ng configuration skipped a file that was rotated during an outage](syslog-ng-skips-a-rotated-file-during-an-outage.md)
- [The documented syslog-ng configuration loses a worker's buffer if `workers` is lowered](syslog-ng-strands-its-buffer-when-a-node-is-removed.md)
- [A new realm in an agent's batch renames that batch's plain links](agents-batch-with-a-new-realm-renames-its-plain-links.md)
- [Filebeat's modules gave wrong times and lost logons](filebeats-modules-get-wrong-times-and-lose-logons.md)
- [Fluent Bit's Windows events got the time of shipping, and CEF's `dtz` was ignored](mappings-pass-over-a-time-whose-zone-the-record-states.md)
- [Mappings kept a time of 1970, and the collector ignored `time`](mappings-and-the-collector-save-the-wrong-time.md)
- [Stricter reading of agents' events dropped some that 0.3.0 saved](agent-event-regressions.md)
- [rsyslog dropped every batch that got 429 or 503](rsyslog-loses-every-batch-that-a-node-holds-back.md)
- [The collector confirmed good events between two broken ones](collector-confirms-good-events-between-two-broken-ones.md)
- [The documented rsyslog lost records in four ways](documented-rsyslog-loses-records.md)
- [One unreadable event cost a whole request to the collector](one-unreadable-splunk-event-costs-its-whole-request.md)
- [A shipper's retry counted twice, though its documents had ids](shippers-retry-with-ids-counts-twice.md)
- [The ids of bulk requests used up their token's producer names](bulk-ids-use-up-a-tokens-producers.md)
- [The documented rsyslog dropped the batch that it was retrying when it was stopped](rsyslog-drops-its-batch-at-a-stop.md)
- [A mapping got no link from the fields that Filebeat had decoded](own-mapping-loses-filebeats-decoded-documents.md)
- [rsyslog lost the rotations that it fell behind](rsyslog-loses-the-rotations-that-it-falls-behind.md)
- [Splunk's route acknowledged an event of an unknown format](an-event-of-an-unknown-format-is-acknowledged.md)
- [A shipper's own `host` cost Zeek's HTTP records their links in silence](a-shippers-host-replaces-zeeks-server-name.md)
- [A Windows logon got its collector's time](a-windows-logon-gets-its-collectors-time.md)
- [One record of Zeek's, or one cut row, stopped a collector](one-zeek-record-stops-a-collector.md)
- [syslog-ng lost the bulk items that waited for a fact, and rsyslog the batches that got 403](syslog-ng-loses-items-that-wait.md)

## The Java and Python clients

- [The libraries skipped dropped alerts without a word](libraries-skip-dropped-alerts-in-silence.md)
- [One link from the year 1601 made Python's frames raise](python-frames-fail-on-one-odd-time.md)
- [Python's `links` and `tree` were silent about a name that is no entity](python-links-of-a-misspelt-name-do-not-warn.md)
- [Python's `lookup` of one name looked up its letters](python-lookup-of-one-name-looks-up-its-letters.md)
- [A Java producer dropped accepted links under steady backpressure](java-producer-drops-links-under-steady-backpressure.md)
- [A Java producer hung when code chained to a receipt sent, flushed or closed](java-producer-hangs-when-a-receipt-sends-or-flushes.md)
- [A closed Java producer accepted links, and lost them in silence](java-producer-loses-links-sent-after-close.md)
- [A Java producer's refusal left a `try` block as `IllegalArgumentException`](java-producer-throws-self-suppression-for-a-refusal.md)
- [A proxy's bare 409, or any JSON with a 200, counted as saved](kafka-takes-a-proxys-reply-for-saved.md)
- [Python raised a final refusal for a batch that was saved](python-calls-a-saved-batch-refused.md)
- [Python called a body of 200 MB unavailable and in doubt](python-calls-a-huge-body-in-doubt.md)
- [Python could not send a frame of millisecond times in which one is missing](python-cannot-send-a-frame-with-a-missing-time.md)
- [One node's untrusted certificate failed Python's requests](python-gives-up-at-one-nodes-untrusted-certificate.md)
- [Python saved `<generator object ...>` as the tag](python-saves-a-generator-as-the-tag.md)
- [Python saved every mapping that is no `dict` as the link `src` to `dst`](python-saves-a-mapping-as-the-link-src-to-dst.md)
- [Python read NumPy's records by position](python-reads-numpy-records-by-position.md)
- [A 422 after a try in doubt was reported as "not saved"](invalid-after-a-try-in-doubt-is-called-not-saved.md)
- [The Java client answered about another entity if a name had half a surrogate pair](java-answers-about-another-entity-for-a-lone-surrogate.md)
- [Closing the Java client ended a producer that another thread was closing](java-client-close-aborts-a-producer-that-is-closing.md)
- [Closing the Java client dropped the links of a producer that was idle](java-client-close-drops-links-of-a-producer-that-was-idle.md)
- [Closing the Java client dropped what its producers had accepted](java-client-close-drops-what-producers-accepted.md)
- [A CSV tree that the Java client exported loaded as other names](java-clients-csv-export-loads-as-other-names.md)
- [One bad name made a Java producer drop some 2,000 good links that it had accepted](java-producer-drops-accepted-links-for-one-bad-name.md)
- [After an interrupted `close`, the Java producer's `unsaved()` was empty](java-unsaved-omits-links-when-close-is-interrupted.md)
- [A Python client hung in a child that was forked while another thread was sending](python-child-hangs-for-ever-if-forked-during-a-send.md)
- [A Python listing that had been refused then seemed complete](python-listing-passes-for-complete-after-a-refusal.md)
- [Python's paged listings did not say that they were stale](python-listings-hide-that-they-are-stale.md)
- [Python sent nothing of a frame whose columns were not `src` and `dst`](python-sends-nothing-of-a-frame-with-other-titles.md)
- [A `Refusal` in a worker hung Python's pool](python-refusal-in-a-worker-process-hangs-the-pool.md)
- [Python's `send` dropped times that were not called `time`](python-frame-with-a-timestamp-column-gets-the-time-of-arrival.md)
- [Python's `send` still ignored times under other names](python-send-still-drops-times-under-other-names.md)
- [Python's `send` dropped times that were text under an unknown title](python-drops-times-that-are-text.md)
- [Python set a watch on the group of a name without a prefix, and did not warn](python-watches-the-group-of-a-bare-name-in-silence.md)
- [The Java client forgot the watermark of an export](the-java-client-forgets-an-exports-watermark.md)

## The console

- [The console's second tagging from one form tagged nothing](console-repeated-tagging-tags-nothing.md)
- [The console called known indicators "not seen" if they were quoted or had a second column](console-calls-known-indicators-not-seen.md)
- [The console listed and exported links after a cut had dropped them](console-shows-deleted-links-after-a-cut.md)
- [The console called an indicator "not seen" if all its links were muted](console-calls-a-muted-indicator-not-seen.md)
- [The console called known entities "not seen" in rows without quotes](console-calls-known-names-in-unquoted-rows-not-seen.md)
- [The console called names "not seen" that were pasted as the logs spell them](console-calls-names-as-the-logs-spell-them-not-seen.md)
- ["Watch these…" was refused for rows that were pasted from a spreadsheet](console-cannot-watch-rows-pasted-with-tabs.md)
- [The console cut a pasted account at the space in its realm](console-cuts-a-pasted-account-at-the-space-in-its-realm.md)
- [The console dropped indicators after a pasted account](console-drops-indicators-that-follow-a-pasted-account.md)
- [The console said "Nothing was done" of a change in doubt, and could upload a file twice](console-says-nothing-was-done-after-a-try-in-doubt.md)
- [The console showed a search's groups under the watermark of its names](console-search-mixes-two-watermarks.md)
- ["Watch these…" set names that could never alert](console-watch-these-sets-names-that-never-alert.md)
- ["Watch these…" watched a name only up to its comma, and a plain word only as a domain](console-watches-a-name-only-up-to-its-comma.md)
- [The console missed known indicators in prose, and domains in Unicode](console-drops-indicators-beside-punctuation.md)
- [The console answered for a bare name, and did not mention its twin with a prefix](console-takes-the-bare-twin-and-says-not-connected.md)
- [The console hid the warnings of an upload](console-hides-the-warning-of-times-in-seconds.md)
- [The console looked up a pasted name only in one trimmed form](console-strips-the-end-of-a-pasted-name.md)
- [The console never looked up a quoted cell whole](console-never-looks-up-a-quoted-cell-whole.md)
- [The console missed a quoted cell that followed a stray quote](console-misses-a-quoted-cell-after-a-stray-quote.md)
- [The console left out readings of a long list in silence](console-drops-readings-of-a-long-list-in-silence.md)
- ["Tag these links" opened an abandoned cut](tag-these-links-opens-an-abandoned-cut.md)
- ["Try again" ran another cut than the one on the screen](console-try-again-runs-another-cut.md)
- ["Try again" undid a newer change](console-try-again-undoes-a-newer-change.md)
- ["Watch these" left out networks and suffixes](watch-these-leaves-out-networks-and-suffixes.md)
- [An entity's panel showed old links under a new stamp](console-panel-mixes-old-and-new-answers.md)
- [One tab of the console undid another's change](console-undoes-another-tabs-change.md)
- [Open pages showed and exported deleted links as fresh](console-pages-show-deleted-links-as-fresh.md)
- [The console called known names in everyday lists "not seen"](console-calls-names-in-everyday-lists-not-seen.md)
- [The console dropped part of a filter, or of an exported path](console-drops-part-of-a-filter-or-a-path.md)
- [The console's forms lost text, repeated changes and hid consequences](console-forms-lose-text-and-repeat-changes.md)
- [The console called a name that is stored in capitals "not seen"](console-calls-a-name-that-is-stored-in-capitals-not-seen.md)
- [Python and the console could not watch a name that looks like a network](python-and-console-cannot-watch-verbatim.md)
- [A pasted list called known users, hosts and networks "not seen"](console-calls-names-with-a-site-or-realm-not-seen.md)
- [The console missed a name that is stored in mixed case](console-misses-a-name-in-mixed-case.md)
- [The console opened a pattern's alert as an unknown entity](console-opens-a-patterns-alert-as-an-unknown-entity.md)
- [The Reach tab showed no stale mark](reach-tab-shows-no-stale-mark.md)
- ["Watch these…" missed names that later came with a site or realm](watch-these-misses-names-with-a-site-or-realm.md)
- [The console breaks names in the middle of a word](console-breaks-names-inside-words.md)
- [The console missed a user who is named like a domain](console-misses-a-user-who-is-named-like-a-domain.md)
- [The console took a list of tags for one tag](console-takes-a-list-of-tags-for-one.md)
- [The console called names in mixed case "not seen"](console-calls-names-in-mixed-case-not-seen.md)
- [A pasted network gave a hit that was not pasted](console-finds-the-first-address-of-a-pasted-network.md)
- [The page of merges hid rows in silence](console-hides-merges-in-silence.md)
- [An alert of a watch in a view opened the group of all links](console-opens-an-alert-outside-its-view.md)

## Tests and tools

- [The test of a broken link failed if the ring needed no new layout](test-of-a-broken-link-demanded-a-new-layout.md)
- [`BackupUnderLoadIT` could fail to finish a backup between a cut's order and its effect](backup-under-load-test-misses-its-race.md)
- [`DeposedLeaderTest` sometimes waits for a snapshot that is never sent](deposed-leader-test-erases-too-early.md)
- [The test of a full disk could wait for a refusal that was not due](full-disk-test-takes-a-merge-for-a-full-disk.md)
- [`RegexPrefilterTest` could hang for ever](regex-prefilter-test-hangs-now-and-then.md)
- [The simulation's leaving member cannot stand in a new epoch](simulated-leaver-cannot-stand-in-a-new-epoch.md)
- [The benchmark could kill a builder that held nothing](benchmark-kills-a-builder-that-holds-nothing.md)
- [The simulation failed a listing that was making steady progress](simulation-gives-a-long-listing-one-deadline.md)
