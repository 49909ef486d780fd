# Python saved `<generator object ...>` as the tag

**Found by:** an independent test of the senders.

**How it showed:** `send(links, tags=(...))` returned normally, and a later cut would not have spared the links.

**Cause:** `urlencode` spells anything without a length with `str`.

**Fix:** Tags and extras are made a list first, once for all batches.

**Test:** `test_links_are_read_by_the_names_of_their_fields`.
