# A bad sector in a log stopped its node at every start

**Found by** an independent review of [the rule that only proven damage sets a log aside](failed-sync-at-start-discards-sound-log.md), before that was released.

**How it showed.** A node that could not read a log's file stopped, until an operator deleted the replica. Version 0.2.0 had copied it again.

**Cause.** A failed read proves nothing: it may pass, and shared storage can fail for all members at once.

**Fix.** The node asks the other members whether one leads, and has a majority confirm that. The group then has every committed entry without this log, which is set aside and copied. Otherwise the node stops as before.
The files `plan`, `cluster-id` and `purged` can be made again, so a bad sector in one simply counts as damage.

**Test.** `UnreadableLogTest`, and `MetadataCacheTest.metadataThatCannotBeReadCountsAsDamaged`.
