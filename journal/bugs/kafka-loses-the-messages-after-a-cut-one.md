# `kafka` lost the messages after a cut one

**Found by:** an independent test of the sources and senders.

**How it showed:** Of 100 messages, 11 were saved, none was a dead letter, and the offset passed the rest.

**Cause:** Messages are checked joined, and [a cut list](one-cut-line-of-wrapped-records-loses-all-later-lines.md) hid all that followed it.

**Fix:** That cut is now a fault. Two other ways for one message to change the next are closed: a header of `words` ends its batch, and a message is checked alone if the next could complete it.

**Test:** `MessageValidatorTest`.

**Cost:** Messages that each have a flow log's header travel one to a batch.
