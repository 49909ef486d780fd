# `kafka` skipped the first messages of a topic that was created again

**Found by:** an independent test of the senders.

**How it showed:** A topic was deleted and created again during an outage. About 9,000 of its first messages were
never saved, and the group's lag was 0.

**Cause:** A partition was known by its name alone, so the consumer's position lived on in the new topic.

**Fix:** Every commit (`Checkpoint`) has the topic's id, and the id is checked after every fetch that returns
messages. If it has changed, the messages in hand are delivered, a warning is printed, and the new topic is read
from its beginning.

**Test:** `GroupMemberTest.aTopicThatWasCreatedAgainIsReadFromItsBeginning` and
`anOffsetOfTheOldTopicIsNotUsedInTheNewOne`.

**Cost:** One request for metadata for each fetch. The offsets' metadata has a new format, which 0.2 cannot read, so
old members must be stopped first.
