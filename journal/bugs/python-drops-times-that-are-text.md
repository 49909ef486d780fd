# Python's `send` dropped times that were text under an unknown title

**Found by:** an independent test of clients.

**How it showed:** A frame from `read_csv` with RFC 3339 times in `first_seen` gave links the time of their arrival, without an error or a warning.

**Cause:** It knew times only by their type or their title, and left other fields out, so the node could not warn either.

**Fix:** A written date counts too, and so does a count since 1970 under a name that speaks of time.

**Test:** `test_times_are_known_as_text_and_as_counts_since_1970`.

**Cost:** Two patterns for each foreign field of a link without `time`. It was not measured.
