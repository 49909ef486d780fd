# One link from the year 1601 made Python's frames raise

**Found by:** an independent test of the clients.

**How it showed:** `links`, `neighbors` and `tree` with `frame=True` raised `OutOfBoundsDatetime`.

**Cause:** A column of pandas times reaches only from 1677 to 2262, and a link's time from 1 to 9999.

**Fix:** A column with such a time holds plain `datetime` objects.

**Test:** `test_a_frame_holds_a_time_of_any_year`.
