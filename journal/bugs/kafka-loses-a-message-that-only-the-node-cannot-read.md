# `kafka` lost a message that only the node could not read

**Found by:** an independent test of the senders.

**How it showed:** After a mapping was changed under a running `kafka`, a message was neither saved nor a dead letter.

**Cause:** The command trusted its own check, and committed a batch whose receipt counted unreadable records.

**Fix:** It ends with code 2 and leaves the batch open. The next run checks that batch by the new mapping and writes its dead letters. The rest counts once, as it keeps its sequence.

**Test:** `BatchSenderTest`.
