# A watch on the group of `account:root` never alerted

**Found by:** a review of the known limits.

**How it showed:** Logs name that account with its machine, so the watch saw nothing.

**Cause:** It gains `account:root@*`, but a watch on groups matches no pattern.

**Fix:** Such a name is refused, unless `verbatim` says that an entity has it.

**Test:** `WatchedPatternsTest.theGroupOfALocalAccountNeedsItsMachine`.
