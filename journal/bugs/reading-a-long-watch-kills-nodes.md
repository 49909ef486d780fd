# A few viewers who read a long watch ran the controller's node out of heap

**Found by:** an independent test of watches.

**How it showed:** Eighteen reads at once of a watch of 250,000 names ended the node, and then its successor.

**Cause:** Each read made a message, the strings and the JSON, and reserved nothing until all three existed.

**Fix:** A node first asks how large the watch is, and reserves that. The names stay packed until the JSON is written.
The controller hands out long watches at 16 MiB a second, whichever nodes ask.

**Test:** `WatchServiceTest`, and `ReplyMemoryOverHttpTest.aLongWatchIsReadOnlyIfThereIsRoomForItsNames`.

**Cost:** One more round trip for each read, and 429 when many long watches are read at once.
