# Zeek's rows under stated columns got success and gave no link

**Found by:** an independent test of shippers.

**How it showed:** A `conn.log` without its counters, or a row of `smb_files.log` without times, was skipped as another kind in every request that lacked the header.

**Cause:** The kind was guessed from the fields that had values, and an unknown kind counted as one without links.

**Fix:** The titles show the kind, whatever the row's values. A record whose kind is still unknown is unreadable.

**Test:** `NoSilentDropsTest`.
