# `kafka` read Zeek's rows by another log's header, and passed over them in silence

**Found by:** an independent test of the senders.

**How it showed:** 10 of 2,000 rows were saved, with no dead letter.

**Cause:** A batch's messages are joined into one body, in which a header lived on from one to the next. The totals
left skipped records out.

**Fix:** A header ends with its message. The totals count skipped records.

**Test:** `PartitionWorkerTest.zeeksHeaderDescribesOnlyItsOwnMessage`.
