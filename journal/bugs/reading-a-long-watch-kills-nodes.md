# A few viewers who read a long watch ran the controller's node out of heap

**Found by:** an independent test of watches.

**How it showed:** Eighteen reads at once of a watch of 250,000 names ended the node, and then its successor.

**Cause:** Each read made a message, the strings and the JSON, and reserved nothing until all three existed.

**Fix:** The gateway first asks how many names the watch has, and reserves the most that they can take. The controller
hands out long watches at 16 MiB a second, whichever nodes ask.

**Test:** `ReplyMemoryOverHttpTest.aLongWatchIsReadOnlyIfThereIsRoomForItsNames`.

**Cost:** A node of 1 GB reads one long watch at a time, and gives the others 429.
