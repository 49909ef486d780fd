# Python's `send` dropped times that were not called `time`

**Found by:** an independent test of the sources and senders.

**How it showed:** Old links got the time of their arrival, in silence.

**Cause:** Other columns were never looked at.

**Fix:** `send` raises `ValueError` for them, as a table is refused. It does not take them, since their unit is unknown.

**Test:** `test_times_under_another_name_are_refused`.

**Cost:** Such programs must rename the field, or set `time` to `None`.
