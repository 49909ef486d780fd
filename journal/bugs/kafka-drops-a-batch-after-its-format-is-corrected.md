# `kafka` dropped a whole batch when it was started again with the format corrected

**Found by:** an independent test of the senders.

**How it showed:** A run with the wrong format ended for want of its dead-letter topic. The next run passed 999
valid messages that were neither saved nor dead letters.

**Cause:** The readable part was saved before the dead letters were written. The next owner took `sequence_reused`
to mean that the whole batch was done.

**Fix:** Dead letters are written first, so a saved sequence does show that. If the batch was left open by 0.2, the
command warns.

**Test:** `KafkaIT.noMessageIsPassedWhenTheFormatIsCorrectedAfterAStopForWantOfDeadLetters`.
