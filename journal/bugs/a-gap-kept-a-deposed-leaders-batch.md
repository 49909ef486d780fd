# An accepted gap kept a deposed leader's batch

**Found by:** an independent test of storage, on real processes.

**How it showed:** A leader died with a batch that no follower had. The batch was saved again elsewhere, the other two disks were lost, and the admin accepted the gap. A cut from before the retry then dropped the batch, and a further retry got 200 and saved nothing. In another run, links that a cut had dropped were back.

**Cause:** The gap kept the survivor's whole log, since nothing told a deposed leader's entries from acknowledged ones. Jobs apply by position, and other links had been acknowledged at those positions.

**Fix:** While a shard goes on without a replica, its reports say where its last eight terms began, and the controller stores that with its positions. The gap names the start of the first term after the survivor's last. Every replica skips the batches of earlier terms from that position on.
Truncating the log was the other option. It needs the same knowledge, and would have had to edit Ratis's files.

**Cost:** up to about 250 bytes in each round of the controller, for each shard that lacks a replica. It was not measured.

**What stays:** a deposed leader's batch is still kept if over eight terms have added links since. So it is if the survivor is an older copy of a disk, from before a time when no replica lagged.

**Test:** `AcceptedGapTest.aCutDoesNotDropLaterLinksThatADeposedLeaderHadAtEarlierPositions`.
