# A follower that had only a snapshot counted as a copy

- **Found by:** an independent test of storage, on real processes.
- **How it showed:** one follower stalled for a second just after a cut, while links arrived. They were acknowledged, and the status was `whole`. The shard's other two disks were then lost, and the links with them, in three runs of three.
- **Cause:** the leader trimmed its log 300 ms after an erasure, whatever its followers had. The follower then got a snapshot, which holds no links. That raised its index, so the leader released the batches and named nobody. The controller learned of the gap only from a later heartbeat.
- **Fix:** a shard's leader trims no entry that a follower in step still needs, for up to 2 s (`LogTrimmer`). By then a report has named that follower. From feature level 4 on, every reply of a follower also says whether it has yet to fetch what a snapshot skipped, links or files of producers. The report that stops naming it as late names it as incomplete.
- **The same mistake elsewhere:** a new controller knew of no late follower until the next report, so the leader's heartbeat now names them too. And it listed nobody as up until it had heard them, so leaders gave those followers 10 ms in place of 1.2 s. It now says whom it has yet to hear. Both were read, and not seen.
- **Cost:** a follower that stops keeps up to 2 s more of the log on its leader's disk, and delays one erasure by that. A reply costs two more reads of memory. Neither was measured.
- **What stays:** only a leader spares its followers. If the lead changes during the stall, the follower may still get a snapshot. The batches are then acknowledged on two disks, and the status is not `whole` until the third has them.
- **Tests:** `LogTrimmerTest`, `SkippedDataTest`, `ShardLeaderTest.aReplicaThatHasCaughtUpByASnapshotIsNamedUntilItHasTheLinks`, `StatusBuilderTest.aReplicaIsNoCopyWhileAReportOrALeadersHeartbeatSaysThatItLacksLinks` and `HeartbeatsTest.aMemberThatANewControllerHasYetToHearIsNotAwayUntilItHasBeenSilent`.
