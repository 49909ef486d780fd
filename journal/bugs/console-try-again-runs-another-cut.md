# "Try again" ran another cut than the one on the screen

**Found by:** an independent test of the console.

**How it showed:** The user narrowed the predicate while an order hung. The error appeared under the new text, which matched 40 links, and **Try again** deleted 500,000.

**Cause:** The form checked for edits before it showed a preview, but not before it showed a refusal.

**Fix:** All forms send through `sendFromForm`. An outcome that arrives after an edit names its request, has no retry, and stays until it is dismissed. A failure that arrives after the page was left opens a dialog.

**Test:** `ConsoleRevisionsIT.aCutThatFailsAfterTheFormWasEditedIsNamedAndCannotBeTriedAgain`.

**Cost:** None.
