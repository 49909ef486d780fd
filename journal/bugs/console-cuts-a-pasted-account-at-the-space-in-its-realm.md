# The console cut a pasted account at the space in its realm

**Found by:** an independent test of the fixes.

**How it showed:** `account:system@nt authority` was "not seen", and a watch on it never alerted. No release had this bug.

**Cause:** [The fix for second columns](console-calls-known-indicators-not-seen.md) took whatever followed a whole account for another column.

**Fix:** Such a line stays one indicator, and is looked up both whole and by its first word.

**Test:** `ConsoleCanvasIT.quotesColumnsAndALogsOwnSpellingsAreNoAllClear`.
