# An entity's panel showed old links under a new stamp

**Found by:** an independent test of the console.

**How it showed:** An entity had three links, and got two more. After a change of the filter, the chart still had three under a new "fresh". Clearing the filter gave "All 3 stored links".

**Cause:** An investigation kept every answer. The chart asks without the range of time, so it found its old answer under the new filter.

**Fix:** A change of the filter drops all kept answers, and the table of links has a stamp of its own.

**Test:** `ConsoleFreshnessIT.anotherFilterShowsNoOlderAnswersBesideItsOwn`.

**Cost:** Undoing a change of the filter asks again.
