# Python's `send` still ignored times under other names

**Found by:** an independent test of shippers.

**How it showed:** Links with `TimeGenerated`, or with a `datetime` in a dict, got the time of their arrival.

**Cause:** It knew six names, and looked at types only in frames.

**Fix:** It refuses every title that tables know for times, and any ignored value that is a date.

**Test:** `test_times_are_known_by_the_titles_of_tables_and_by_their_values`.
