# `kafka` skipped new messages after a broker lost the end of its log

**Found by:** an independent test of the senders.

**How it showed:** After a broker's power cut, 100 of 150 new messages were never read.

**Cause:** Offsets were committed without the leader's epoch, which turns off Kafka's detection of truncation.

**Fix:** Commits have the epoch, and reading goes on where the logs diverge, with a warning. An open batch records
its last epoch, so that new messages at its offsets are not taken for it.

**Test:** `GroupMemberTest.offsetsHaveTheLeadersEpochAndReadingGoesOnWhereTheLogsDiverge` and
`messagesThatTookTheOffsetsOfAnOpenBatchGetASequenceOfTheirOwn`.
