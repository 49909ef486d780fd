# `kafka` jumped over messages that Kafka's retention had deleted, and said nothing

**Found by:** an independent test of the senders.

**How it showed:** After an outage longer than the retention, 31,000 of 40,000 messages were never saved, and the
output was as usual.

**Cause:** `auto.offset.reset` also applies to a position that is out of range, and Kafka's notice of that was not
shown.

**Fix:** The consumer never resets by itself. `Positions` names the deleted offsets in a warning, and the totals
count the gap. An offset past the log's end, with no epoch to explain it, ends the command with code 2.

**Test:** `GroupMemberTest.messagesThatKafkaDeletedAreNamedAndThoseInHandAreStillSaved`.
