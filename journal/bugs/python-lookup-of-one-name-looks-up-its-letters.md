# Python's `lookup` of one name looked up its letters

**Found by:** an independent test of the clients.

**How it showed:** `lookup("domain:evil.example")` gave 19 rows without a group.

**Cause:** It made a list of whatever it was given. A frame gave its columns' titles in the same way.

**Fix:** One name stands for a list of one, and a frame is refused.

**Test:** `test_one_name_is_looked_up_whole`.
