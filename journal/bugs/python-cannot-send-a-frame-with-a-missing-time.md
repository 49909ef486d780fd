# Python could not send a frame of millisecond times in which one is missing

**Found by:** an independent test of the senders.

**How it showed:** The cluster refused the batch, or the client raised `TypeError`.

**Cause:** pandas makes floats or `Int64` of such a column, and the client passed both on as they were.

**Fix:** Whole floats as times, and NumPy's integers anywhere, are sent as integers.

**Test:** `test_a_frame_may_lack_a_time_or_have_it_as_its_index`.
