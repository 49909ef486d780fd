# A feeder kept the names of rounds that a takeover had undone

- **Found by:** an independent test of the core of 0.4.0, which read the cause first and then built its scripts. A view showed it once too.
- **How it showed:** After one pause of the head, `connected` said false for the two ends of an acknowledged link, and called that fresh. The wrong groups reached the disk, and spoiled paths, the feed and alerts.
- **Cause:** A new head undoes the rounds that the builder lacks, and feeds their links again. Their names may then get other sets. A feeder's cache dropped such names only at its first window under the new head, and only for the eras that had not retired by then.
  A new head ends its era early, so the era retired within a second. A node that fed nothing in that second kept the old records for good, and hung later names on sets that the forest did not have.
  The cache handled the same case rightly for a new ring epoch, in another method.
- **Fix:** The cache has one `RoundOrigin`, which is the ring epoch and the term of the head. The metadata and every window pass theirs through `FeederCache.follow`. A later one makes all names lapse whose era was not known to be retired before it.
  A window of an earlier origin ends before it reads or writes the cache. Views have the same cache. No message has changed, so the fix holds before the finalize too.
- **The same mistake elsewhere:** A home that knew a later lineup, or could not undo so far, skipped its undo and still answered a lookup. It now declines (`Home.owesUndo`). That was read, and never seen.
- **Cost:** one more comparison for each step of a window. It was not measured.
- **Test:** `WindowFeederTest.aNodeThatFeedsNothingUntilTheEraOfATakeoverHasRetiredForgetsItsNames` and `aReplyToAWindowOfAnEarlierHeadIsNotCached`, the model in `FeederCacheTest`, and [the simulation's seeds from 12500001 on](../aiming-at-undone-rounds.md).
  [The forests that 0.4.0 left](../forests-that-cannot-be-trusted.md) are built again.
