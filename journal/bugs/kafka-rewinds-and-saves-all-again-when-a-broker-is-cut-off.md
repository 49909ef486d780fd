# With one broker cut off, `kafka` went back to the start of a partition and saved it all again

**Found by:** an independent test of the senders.

**How it showed:** A new member asked a former leader, which called its offset out of range. The links of a finished
cut came back.

**Cause:** Offsets had no leader's epoch, which is Kafka's guard against stale metadata, and the consumer reset
itself in silence.

**Fix:** Those of [the truncated log](kafka-skips-messages-after-the-brokers-log-is-truncated.md) and of [expired
messages](kafka-passes-over-expired-messages-in-silence.md): commits have the epoch, and the consumer never resets
itself.

**Test:** `GroupMemberTest.offsetsHaveTheLeadersEpochAndReadingGoesOnWhereTheLogsDiverge`.
