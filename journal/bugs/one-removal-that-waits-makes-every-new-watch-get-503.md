# One removal that waited made every new watch get 503

**Found by:** an independent test of watches.

**How it showed:** While the removal of a watch in a slow view waited for its check, requests that set other watches timed out.

**Cause:** All writes of watches take turns, and a removal kept its turn for up to 10 s.

**Fix:** `WatchWriteQueue` lets a write wait for its check outside its turn. Such writes have their own room in the queue. The fence on changes keeps one from undoing a later write to the same watch.

**Test:** `WatchCoordinatorTest.aChangeThatOnlyAddsDoesNotWaitBehindARemoval`.

**Cost:** A removal that a later change of the same watch overtakes gets 503, or 412 with `If-Match`. Waiting writes may hold another 16 MiB.
