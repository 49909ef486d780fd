# Python's paged listings did not say that they were stale

**Found by:** an independent review of the clients.

**How it showed:** `members(..., allow_stale=True)` gave names from an older graph, with no way to tell.

**Cause:** A listing was a generator of rows, and dropped the pages' other fields.

**Fix:** It is a `Listing`, which has `watermark`, `stale` and `mutes`. A frame has them in its `attrs`.

**Test:** `test_a_listing_says_which_graph_it_is_of` in `test_ringstream.py`.
