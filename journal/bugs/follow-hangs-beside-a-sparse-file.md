# `send --follow` hung beside a large sparse file

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes.

**How it showed:** Beside a `lastlog` of 400 GB of holes, it sent nothing at its start, or after a rotation.

**Cause:** Since 6d1507b it read past the leading zeros of every file in the folder, to find its head.

**Fix:** A file that is not named as a rotation is read only as far as the log's own hole reaches.

**Test:** `LogReaderTest.hugeSparseFileBesideTheLogIsNotReadThrough`.
