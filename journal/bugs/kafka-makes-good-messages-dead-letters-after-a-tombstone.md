# `kafka` made dead letters of good messages after a tombstone

**Found by:** an independent test of the senders.

**How it showed:** A batch began with a tombstone, and the cluster refused one of its messages. The 89 before that one became dead letters.

**Cause:** Empty messages at the start have no line in the body, but each was counted as one.

**Fix:** They are not counted. The body stays the same, since a retry must have the same bytes.

**Test:** `MessageValidatorTest.emptyMessagesAtTheStartDoNotShiftTheBlame`.
