# A cut said `purged` while a follower's log still had the dropped links

- **Found by:** an independent test of deletion
- **How it showed:** Deleting a file took a second on one follower. At `purged`, seven files of its log held the dropped name, for
  7 s more.
- **Cause:** Ratis moves a log's start as soon as it has queued the deletions. The entry that was to prove them done was awaited
  at the leader, which committed it with the other follower.
- **Fix:** `LogEraser` lists the member's own folder until no file with such entries is left, and then syncs the folder. Ratis
  drops queued deletions when it installs a snapshot. So the eraser itself deletes files that have stayed for 10 s, once Ratis has
  written a later entry.
- **Test:** `LogEraserTest.itDoesNotCompleteWhileAFileWithOldEntriesIsLeft`.
