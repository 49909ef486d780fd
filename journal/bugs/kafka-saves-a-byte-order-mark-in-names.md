# `kafka` saved a message's byte order mark as part of a name

**Found by:** an independent test of the senders.

**How it showed:** A chain of 101 hosts was in 100 groups.

**Cause:** Messages are joined into one body, and a node skipped the mark only at a body's start.

**Fix:** A node skips it at the start of any line, which covers joined files too. A Zeek header, which could
describe the rows of the next message in the same way, now ends with its message.

**Test:** `NoWrongLinksTest.byteOrderMarkOfAJoinedMessageIsNoPartOfAName` and
`PartitionWorkerTest.zeeksHeaderDescribesOnlyItsOwnMessage`.
