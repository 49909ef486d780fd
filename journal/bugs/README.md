# Bugs

Each file records one bug: who found it, how it showed, its cause, its fix and its test.
The README lists [those that are still open](../../README.md#known-issues).

## Saving

- [`check` called a folder sound that had lost a whole shard](check-calls-a-folder-without-its-links-sound.md)
- [A cluster of one deleted its links after one start without a snapshot](cluster-of-one-deletes-its-links-after-one-failed-start.md)
- [A flipped bit in the leader's log kept a restarted node from catching up](damaged-leader-log-stalls-follower.md)
- [One disk from before a wipe and restore overwrote the new cluster](disk-of-earlier-cluster-with-same-settings-is-accepted.md)
- [A sync that failed while a log was opened threw the sound log away](failed-sync-at-start-discards-sound-log.md)
- [A failed sync of the list of members was swallowed, and a later restart brought back the old list](failed-sync-of-the-members-file-stops-a-shard-at-the-next-restart.md)
- [A failed sync of a vote did not stop the node, and the member never stood for election again](failed-sync-of-vote-leaves-shard-without-leader.md)
- [One flipped bit in a follower's term spread to all replicas, and the shard never had a leader again](flipped-bit-in-vote-kills-shard-for-good.md)
- [One kill during a log write, and a cluster of one never started again](kill-during-log-write-bricks-single-node.md)
- [A new journal's name was never synced, so a power cut could force a rebuild of the forest](power-cut-loses-journals-whose-names-were-never-synced.md)
- [A power cut in the middle of a log write lost a shard's links, or stopped the controller for good](power-cut-torn-log-loses-acknowledged-links.md)
- [After a kill, an entry that was never synced was acknowledged](restart-acknowledges-unsynced-log-entry.md)
- [Two old disks and an absent member turn the controller back](two-old-disks-turn-the-controller-back.md)

## Deleting

- [A DELETE that got 200 was carried out again later, and lifted a newer hold](acknowledged-lift-is-repeated-later.md)
- [Aging with a keep of 0.5 left 15%, because its sample saw only the newest links](aging-deletes-far-more-than-keep-from-a-skewed-sample.md)
- [Cutting a flood by hand made aging delete half of the real history](aging-halves-the-history-after-a-flood-is-cut.md)
- [Aging deleted new links when the active controller's clock was ahead](aging-ignores-its-minimum-age-when-the-leaders-clock-is-ahead.md)
- [Aging with a keep above 0.91 let the disk fill, and then waited for ever](aging-stops-for-good-on-a-full-disk.md)
- [While a member was away, aging made one cut and no more](aging-stops-while-a-member-is-away.md)
- [Analysts took all 64 places of the queue by lifting mutes](analysts-fill-the-whole-job-queue-by-lifting-mutes.md)
- [A shard that was kept busy with batches of one unlucky size never took a snapshot](busy-shard-never-snapshots-or-purges.md)
- [The console's second tagging from one form tagged nothing](console-repeated-tagging-tags-nothing.md)
- [Cancelling a tagging let an admin's accepted cut delete held links](cut-goes-on-after-another-analyst-cancels-its-tagging.md)
- [One link with 516 tags failed a tagging, and the cut behind it deleted the incident](cut-goes-on-after-its-tagging-hit-the-tag-limit.md)
- [A cut went on after the tagging before it had failed, and deleted what it was to spare](cut-goes-on-after-the-tagging-before-it-failed.md)
- [With a member away and long holds, the tenth cut was refused for good](cuts-refused-for-good-with-a-member-away.md)
- [A flood made aging delete all real history that was past the minimum age](flood-makes-aging-delete-all-real-history.md)
- [A node whose clock was behind stamped new links as old](gateway-with-a-slow-clock-makes-new-links-old.md)
- [A command that exited with 3 had placed a job under an id that it never printed](job-is-placed-under-an-id-that-is-never-printed.md)
- [While large batches arrived back to back, a shard took no snapshot and purged no cut](large-batches-keep-a-cut-from-being-purged.md)
- [Requests that a paused node held undid newer changes](late-request-undoes-newer-hold.md)
- [The list of cuts left out jobs in its middle](list-of-jobs-has-a-hole-in-the-middle.md)
- [A mute that was ordered again during its lifting got 202, and never took effect](mute-ordered-while-being-lifted-is-lost.md)
- [`matches` took `W` and `[Ww]` for the same at the start of alternatives](pattern-with-both-cases-drops-wrong-links.md)
- [No policy ordered a cut while any other job was waiting](policies-never-run-while-other-jobs-wait.md)
- [Predicates that mix types were true where CEL says false, or fails](predicates-of-mixed-types-drop-links-that-cel-keeps.md)
- [A cut said `purged` while a follower's log still had the dropped links](purged-while-a-slow-followers-log-has-the-links.md)
- [A removed policy deleted links when the paused controller woke](removed-policy-cuts-when-paused-leader-wakes.md)
- [`policy remove` and `hold lift` exited with 0 for a misspelt id](removing-a-misspelt-policy-or-hold-exits-0.md)
- [A policy that had been replaced still ordered its cut](replaced-aging-policy-still-cuts.md)
- [Replicas with different time zone rules cut different links](replicas-with-other-zone-rules-cut-different-links.md)
- [A schedule that was set through a node with a slow clock cut at once](schedule-set-through-a-slow-clock-cuts-at-once.md)
- [A clock that was ahead for a moment silenced a schedule for days](schedule-silenced-by-a-clock-jump.md)
- [With one slow disk, a cut was never purged](slow-disk-keeps-a-cut-from-ever-being-purged.md)
- [A purge lost an added tag if the link was sent with a tag such as "2 keep"](tag-lost-at-purge-if-a-sent-tag-looks-numbered.md)
- [A tagging made a chunk unreadable if a link was sent with a tag such as "1 day"](tagging-poisons-links-whose-tag-looks-numbered.md)
- [One node's wrong clock made a cut delete links that a retention hold kept](wrong-clock-deletes-held-links.md)
- [A time zone that only one node knew stopped the others at every start](zone-unknown-to-an-older-java-stops-nodes-for-good.md)

## Access

- [A sensor token that flooded /metrics stopped the node, or stalled the cluster](a-sensor-flooding-metrics-stops-a-node-or-stalls-the-cluster.md)
- [The commands printed some invisible characters as they were](commands-print-invisible-characters.md)
- [One accepted predicate blocked all questions about links for minutes](one-accepted-contains-predicate-blocks-link-questions-for-minutes.md)
- [One log record stopped all ingest on every node that it was sent to](one-log-record-stops-all-ingest-for-hours.md)
- [One viewer's lookups got nine in ten of everybody else's questions refused](one-viewers-lookups-lock-out-all-questions.md)
- [One viewer's paths and trees over large links ran a node out of heap](paths-of-large-links-kill-the-node.md)
- [Pipelined requests, sent with no token, filled a node's heap](pipelined-requests-without-a-token-take-every-nodes-heap.md)
- [A few viewers who read a long watch ran the controller's node out of heap](reading-a-long-watch-kills-nodes.md)
- [Refused regular expressions stayed in a cache, and 60 questions stopped a node](refused-regexes-stay-cached-and-a-viewer-stops-every-node.md)
- [A removed node still managed tokens and served the audit log](removed-node-still-serves-tokens-and-audit.md)
- [Requests with thousands of tiny headers filled a node's heap](requests-with-many-headers-take-a-nodes-heap-without-a-token.md)
- [A revoked secret came back when a rotation gave it to a token](revoked-secret-comes-back-through-a-rotation.md)
- [A revoked token could still cut, or make an admin token, through a slow body](revoked-token-still-cuts-and-mints-tokens-through-a-slow-body.md)
- [Slow bodies, sent with no token, took all of a node's connections](slow-bodies-without-a-token-lock-all-clients-out-of-a-node.md)
- [A paused controller woke, and posted to a webhook that had been withdrawn](woken-leader-calls-a-withdrawn-webhook.md)

## Recovery

- [A burst into a filling disk stops all answers until somebody orders a cut](burst-into-a-filling-disk-stops-all-answers.md)
- [A replica that lost its log is on the disk twice, and fills it](damaged-log-repair-overfills-the-disk.md)
- [Large batches run past `disk_full`, and fill a small disk](ingest-overshoots-the-disk.md)
- [One node dies, and the repair fills the other nodes' disks until they stop too](lost-node-repair-overfills-the-other-disks.md)
- [One lost node and one restart during a move stop a shard for good](move-with-a-loss-stops-a-shard-for-good.md)
- [A member whose older disk ends in an uncommitted entry never catches up](old-disk-of-deposed-leader-never-catches-up.md)
- [A crash while a Raft group changes its members leaves it without a leader](one-kill-in-a-move-stops-a-shard.md)
- [A power cut leaves a shard without a leader if its newest member has an empty log](power-cut-during-moves-leaves-shard-leaderless-with-all-up.md)
- [A power cut during a replica's move leaves a shard without a leader](power-cut-in-a-move-stops-a-shard.md)
- [Changing a node's address leaves a cluster of two stuck for good](readdress-leaves-two-node-cluster-stuck.md)
- [`nodes add` after a change of address exits with 0 and changes nothing](readdress-reports-success-but-is-ignored.md)
- [With `replace-after = 0s`, a healthy cluster moves its replicas for ever](replace-after-zero-moves-replicas-for-ever.md)
- [An active controller whose port for peers is blocked keeps the lead, and nothing is served](unreachable-controller-keeps-the-lead.md)
- [A node whose port for peers is blocked keeps its shard's lead, and ingest stops](unreachable-shard-leader-stops-ingest.md)
- [A machine that is lost in the upgrade from 0.1 leaves shards down, and the status says to wait](upgrade-with-one-lost-node-never-recovers.md)

## Answers and alerts

- [After a change of targets, a name that reached the new target never alerted](alert-lost-after-change-of-targets.md)
- [A cut on a slow network hid connections from the watches](alert-lost-when-a-cut-goes-ahead-unchecked.md)
- [A match just before its watch was replaced never alerted](alert-lost-when-its-watch-is-replaced.md)
- [After a restore, a reader that resumed with its last number passed over new alerts](alerts-after-a-number-the-cluster-never-gave-stay-silent.md)
- [Watermarks went back for a client after a status or a dry run](clients-forget-watermarks-and-answers-go-back.md)
- [The console called known indicators "not seen" if they were quoted or had a second column](console-calls-known-indicators-not-seen.md)
- [The console listed and exported links after a cut had dropped them](console-shows-deleted-links-after-a-cut.md)
- [Exact hubs miscounted names that collide under every key](exact-hubs-undercount-names-that-hash-alike.md)
- [A listing that a cut overtook exited with 2 instead of 3](export-overtaken-by-a-cut-exits-with-2.md)
- [An exported tree with a link of over 16 tags does not load again (open)](exported-tree-with-many-tags-does-not-load.md)
- [A watch that a feed kept lengthening raised no alert during a scan](growing-watch-never-alerts-during-a-scan.md)
- [A search for an IPv6 network missed some spellings of its addresses](ipv6-search-misses-addresses-with-dotted-end.md)
- [The libraries skipped dropped alerts without a word](libraries-skip-dropped-alerts-in-silence.md)
- ["Links ever saved" counts batches without links (open)](links-ever-saved-counts-batches-without-links.md)
- [A `where` with a list of 1,000 names was refused as "not valid HTTP"](long-where-is-refused-as-bad-http.md)
- [`lookup` called the first name of a file from Windows unknown](lookup-calls-the-first-name-of-a-windows-file-unknown.md)
- [When 18 analysts listed a hub's neighbours, all got empty pages for ever](neighbors-of-a-hub-never-come-when-18-ask.md)
- [One link from the year 1601 made Python's frames raise](python-frames-fail-on-one-odd-time.md)
- [Python's `links` and `tree` were silent about a name that is no entity](python-links-of-a-misspelt-name-do-not-warn.md)
- [Python's `lookup` of one name looked up its letters](python-lookup-of-one-name-looks-up-its-letters.md)
- [A search left out thousands of names in the middle of its list](search-skips-names-in-the-middle.md)
- [A cursor of small groups gets 409 when a stage retires (open)](small-groups-cursor-dies-when-a-stage-retires.md)
- [After a few long taggings, a tree's cursor got 503 for ever](tree-cursor-gets-503-for-ever-after-taggings.md)
- [A watch on a target without its prefix got no warning](watch-target-without-a-prefix-never-alerts-and-no-warning.md)
- [A webhook that answered 2xx with a slow or misdeclared body got one alert for ever](webhook-2xx-not-accepted.md)
- [A receiver that came back after an outage stalled the cluster](webhook-backlog-stalls-the-cluster.md)

## Senders

- [A CSV header after a comment was ignored, and the rows were read by the default columns](csv-header-after-a-comment-is-ignored.md)
- [A row that began one of `send`'s batches was taken for a CSV header](csv-row-amid-a-file-is-taken-for-a-header.md)
- [A CSV column `source` won over the column `src`](csv-source-column-wins-over-src.md)
- [A log's `-` for no name became `domain:-`, and joined unrelated clients](dash-for-no-host-name-joins-unrelated-clients.md)
- [ECS mixed `client.ip` with `source.port`, so the resolver became the client](ecs-takes-the-resolver-for-the-client.md)
- [`send --follow` forgot a CSV header when the file was emptied](follow-forgets-csv-header-after-truncation.md)
- [`send --follow` missed a truncation, skipped lines, and saved a name that nobody wrote](follow-misses-a-truncation.md)
- [`send --follow` read a JSON log as CSV after a rotation, and dropped every record in silence](follow-reads-json-as-csv-after-a-rotation.md)
- [`send --follow` skipped a whole file if the log was rotated twice while it was held up](follow-skips-a-whole-rotated-file.md)
- [A Java producer dropped accepted links under steady backpressure](java-producer-drops-links-under-steady-backpressure.md)
- [A Java producer hung when code chained to a receipt sent, flushed or closed](java-producer-hangs-when-a-receipt-sends-or-flushes.md)
- [A closed Java producer accepted links, and lost them in silence](java-producer-loses-links-sent-after-close.md)
- [A Java producer's refusal left a `try` block as `IllegalArgumentException`](java-producer-throws-self-suppression-for-a-refusal.md)
- [`kafka` counted a quiet topic twice after a short restart, if its group was shared](kafka-counts-a-quiet-topic-twice-when-commands-share-the-group.md)
- [`kafka` counted messages twice after its token was changed in the documented way](kafka-counts-twice-after-the-documented-token-change.md)
- [`kafka` dropped a whole batch when it was started again with the format corrected](kafka-drops-a-batch-after-its-format-is-corrected.md)
- [`kafka` exited with code 2 if it was cut off just after a rebalance](kafka-exits-when-cut-off-during-a-rebalance.md)
- [`kafka` jumped over messages that Kafka's retention had deleted, and said nothing](kafka-passes-over-expired-messages-in-silence.md)
- [`kafka` saved a message's byte order mark as part of a name](kafka-saves-a-byte-order-mark-in-names.md)
- [`kafka` skipped new messages after a broker lost the end of its log](kafka-skips-messages-after-the-brokers-log-is-truncated.md)
- [`kafka` skipped the first messages of a topic that was created again](kafka-skips-the-start-of-a-recreated-topic.md)
- [A proxy's bare 409, or any JSON with a 200, counted as saved](kafka-takes-a-proxys-reply-for-saved.md)
- [In joined CSV files, a later header with `client` or `from` was saved as a link](later-csv-header-is-saved-as-a-link.md)
- [Python raised a final refusal for a batch that was saved](python-calls-a-saved-batch-refused.md)
- [Python could not send a frame of millisecond times in which one is missing](python-cannot-send-a-frame-with-a-missing-time.md)
- [One node's untrusted certificate failed Python's requests](python-gives-up-at-one-nodes-untrusted-certificate.md)
- [Python saved `<generator object ...>` as the tag](python-saves-a-generator-as-the-tag.md)
- [Python saved every mapping that is no `dict` as the link `src` to `dst`](python-saves-a-mapping-as-the-link-src-to-dst.md)
- [`send --follow` kept no place, so each restart stored the whole file again](restarted-follow-stores-the-whole-file-again.md)
- [`send` of a JSON array that was cut short exited with 0](send-calls-a-json-array-that-is-cut-short-done.md)
- [`send` said that a line was not saved when most of it was](send-calls-a-line-not-saved-that-mostly-is.md)
- [`send` dropped readable links that shared a batch with over 50,000 unreadable rows](send-drops-good-rows-beside-many-bad-ones.md)
- [`send` guessed a wrong format, saved nothing or wrong names, and exited with 0](send-guesses-the-wrong-format-and-exits-0.md)
- [`send` could not load a large file over a slow link](send-never-finishes-over-a-slow-link.md)
- [`send` saved links that nobody saw from a damaged gzip file](send-saves-invented-links-from-a-damaged-gzip.md)
- [A stopped `send` named a line far past unsaved ones](stopped-send-names-a-line-past-unsaved-ones.md)
- [The documented syslog-ng configuration lost records at each rotation by `copytruncate`](syslog-ng-loses-records-at-a-rotation.md)
- [A log field's values after the first 256 gave no link, and the reply did not say so](values-past-a-fields-first-256-vanish-in-silence.md)
- [zstd that begins with a skippable frame was not recognised](zstd-from-pzstd-is-not-recognised.md)

## Found while those were being fixed

- [A loop other than the main one could spin for ever](a-loop-that-spins-is-never-ended.md)
- [A hold that no longer compiled made every backup unrestorable](accepted-hold-makes-every-backup-unrestorable.md)
- [Aging takes a steady stream for a flood, if a regular cut thins the older links (open)](aging-takes-a-steady-stream-for-a-flood-if-noise-is-cut-earlier.md)
- [Nodes that all return at new addresses never find each other (open)](all-nodes-at-new-addresses-never-find-each-other.md)
- [`backup` and `restore` never finished over 10 Mbit/s](backup-and-restore-never-finish-over-a-slow-link.md)
- [A backup by the command of 0.1 had no holds and no watches](backup-by-the-old-command-loses-holds-and-watches.md)
- [`connected` exited with 1, "not connected", when its JVM could not start](connected-exits-1-when-java-cannot-start.md)
- [The console called names "not seen" that were pasted as the logs spell them](console-calls-names-as-the-logs-spell-them-not-seen.md)
- [The console cut a pasted account at the space in its realm](console-cuts-a-pasted-account-at-the-space-in-its-realm.md)
- [The console dropped indicators after a pasted account](console-drops-indicators-that-follow-a-pasted-account.md)
- [A CSV header with a hash and spaces passed for a remark](csv-header-with-a-hash-and-spaces-is-dropped.md)
- [A later CSV header of addresses was saved as a link](csv-later-header-with-client-ip-is-saved-as-a-link.md)
- [One bad first row made all of a CSV file without a header unreadable](csv-one-bad-first-row-makes-the-whole-file-unreadable.md)
- [A CSV row `client,server` became the header, and later rows lost their times and tags](csv-row-client-server-is-taken-for-a-header.md)
- [The CSV columns `source` and `source_name` won over `src_host` and `client_ip`](csv-source-still-wins-over-src-host-and-clientip.md)
- [A CSV column `server` won over `dest_ip`](csv-takes-a-column-named-server-over-dest-ip.md)
- [A CSV column `SourceName` or `source_host` won over `client_ip` and `server_ip`](csv-takes-source-name-over-client-ip.md)
- [Under unknown CSV titles with a dot or a digit, ports were saved as times in 1970](csv-unknown-titles-with-a-dot-or-digit-give-ports-as-times.md)
- [The titles `from` and `to` won over titles of addresses](csv-vague-pair-wins-over-src-ip.md)
- [A CSV file with unknown titles was read by the default columns](csv-with-unknown-titles-is-read-by-the-default-columns.md)
- [`DeposedLeaderTest` sometimes waits for a snapshot that is never sent](deposed-leader-test-erases-too-early.md)
- [A large batch gets `disk_full` long before aging's threshold, and nothing warns](disk-full-comes-before-aging-and-ingest-stops-for-good.md)
- [A disk of an earlier cluster of one was served beside the new cluster](disk-of-an-earlier-cluster-of-one-is-served-beside-the-new-cluster.md)
- [A drain beside a dead member stopped its repair](drain-beside-a-dead-member-stops-its-repair.md)
- [`drain` and `remove` lose the part of the audit log that the other nodes have not copied yet](drain-loses-the-audit-log-that-new-nodes-have-not-copied.md)
- [A node with an empty disk joined the cluster of a foreign disk beside it](empty-node-binds-itself-to-a-foreign-disks-cluster.md)
- [Emptying the disks in turn lost the audit log](emptying-disks-in-turn-loses-the-audit-log.md)
- [After a cut of noise, a flood made aging delete all old history](flood-after-a-cut-of-noise-makes-aging-delete-all-history.md)
- [`send --follow` dropped a whole first line if the last file had been moved away](follow-drops-a-whole-first-line-after-its-last-file-is-archived.md)
- [`send --follow` hung beside a large sparse file](follow-hangs-beside-a-sparse-file.md)
- [`send --follow` lost, or doubled, lines that reached a rotated file late](follow-loses-lines-of-a-writer-that-reopens-late.md)
- [`send --follow` sent a neighbour's log as its own](follow-sends-a-neighbours-log-as-its-own.md)
- [`send --follow` skipped a rotated file that lay beside the log](follow-skips-a-missed-rotation-in-silence.md)
- [A follower could acknowledge entries before its snapshot's name was durable](follower-acknowledges-entries-before-its-snapshot-has-a-name.md)
- [The test of a full disk could wait for a refusal that was not due](full-disk-test-takes-a-merge-for-a-full-disk.md)
- [The Java client answered about another entity if a name had half a surrogate pair](java-answers-about-another-entity-for-a-lone-surrogate.md)
- [Closing the Java client ended a producer that another thread was closing](java-client-close-aborts-a-producer-that-is-closing.md)
- [Closing the Java client dropped the links of a producer that was idle](java-client-close-drops-links-of-a-producer-that-was-idle.md)
- [Closing the Java client dropped what its producers had accepted](java-client-close-drops-what-producers-accepted.md)
- [One bad name made a Java producer drop some 2,000 good links that it had accepted](java-producer-drops-accepted-links-for-one-bad-name.md)
- [A paused member of `kafka` woke, moved the group's offsets back, and saved messages again](kafka-member-that-wakes-rewinds-the-group-and-counts-twice.md)
- [`kafka` read Zeek's rows by another log's header, and passed over them in silence](kafka-reads-zeek-rows-by-another-logs-header.md)
- [With one broker cut off, `kafka` went back to the start of a partition and saved it all again](kafka-rewinds-and-saves-all-again-when-a-broker-is-cut-off.md)
- [A killed `export` went on writing](killed-export-goes-on-writing.md)
- [A dead leader's late report could put a watermark beyond its successor's links](late-report-of-a-dead-leader-claims-other-links.md)
- [`local add` gives the new node the last one's `trust-disk` and data folder](local-add-copies-the-last-nodes-disk-settings.md)
- [A long watch could not be read, or backed up, while links arrived](long-watch-cannot-be-read-or-backed-up-during-ingest.md)
- [A log without its empty folder of snapshots stopped the node at every start](missing-empty-sm-folder-stops-the-node-for-good.md)
- [A new listing of a hub's neighbours waits for as long as others page (open)](neighbors-wait-for-as-long-as-others-page.md)
- [One older disk, from when the cluster had one node, replaced the grown cluster](old-disk-from-before-growth-wipes-out-the-grown-cluster.md)
- [One node's slow link made the healthy nodes run out of heap](one-slow-link-kills-healthy-nodes-with-oom.md)
- [One stage's host with a slow uplink puts the ring in a loop of new epochs](one-slow-uplink-stops-all-answers-in-a-loop-of-ring-epochs.md)
- [A command whose output went to a full disk exited with 130, and said nothing](output-to-a-full-disk-fails-in-silence.md)
- [A hold of 50 names in capitals became too costly, and so kept every link](pattern-that-0.2.0-accepted-stops-all-cuts-and-restores.md)
- [One sensor's producers could fill the heaps of a cluster that had shrunk](producers-of-one-sensor-fill-the-heaps-of-a-shrunk-cluster.md)
- [A Python client hung in a child that was forked while another thread was sending](python-child-hangs-for-ever-if-forked-during-a-send.md)
- [A node that has just restarted is marked as slow](restarted-node-is-marked-slow.md)
- [`restore` left out mutes that were in force, and then set the watches](restore-leaves-out-mutes-that-are-in-force.md)
- [`restore` took another mute with the same id for the backup's](restore-takes-another-mute-with-the-same-id-for-the-backups.md)
- [`restore --resume` took any backup, and counted links twice](resume-with-another-backup-doubles-links.md)
- [`scrub-every = 0s` kept a cut from being purged](scrub-every-zero-stops-purges.md)
- [The scrub verified the page cache, and not the disk](scrub-reads-the-page-cache.md)
- [`send` dropped all good records after a `null` in a JSON array on one line](send-drops-the-rest-of-a-json-array-after-a-null.md)
- [A viewer's pattern with many alternatives stopped nodes](short-pattern-with-many-alternatives-stops-nodes.md)
- [The status is silent about what stands still, or says that it will mend itself](status-is-silent-about-what-stands-still.md)
- [A tagging that was ordered again ran without one that had failed twice](tagging-ordered-again-runs-without-one-that-failed-twice.md)
- [A tagging that was ordered again ran without the failed one before it](tagging-ordered-again-runs-without-the-failed-one-before-it.md)
- [Taggings that read each other's tags were repeated in the wrong order](taggings-that-read-each-other-are-repeated-in-the-wrong-order.md)
- [In a log without a mark, one lost sector passed for a torn end](upgrade-cuts-acknowledged-entries-behind-one-lost-sector.md)
- [A node cut off all but 128 uploads whose heads had about 1 KB](uploads-with-a-1-kb-head-are-cut-off-beyond-128.md)
