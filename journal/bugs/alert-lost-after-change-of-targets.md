# After a change of targets, a name that reached the new target never alerted

**Found by:** an independent test of alerts.

**How it showed:** A name had alerted about one target. The watch got another, and a link joined the name to that one before the next check.
The second alert never came, in 10 tries of 10.

**Cause:** The bit that says "has alerted" was carried over to the new lists, and was cleared only if a later check happened to find no match.

**Fix:** If a change takes a target away, or gives a watch its first, the names that have alerted are checked against the new targets beforehand.
The log entry that makes the change clears the bits of those that do not match. See [the barrier](alert-lost-when-its-watch-is-replaced.md).

**Test:** `WatchChangeBarrierTest.onlyANameWhoseMatchANewTargetEndsAlertsAgain` and `aNameThatWasSeenAlertsAgainWhenItReachesTheFirstTarget`.
