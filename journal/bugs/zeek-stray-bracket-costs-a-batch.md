# A stray line that began with a bracket cost every row of a batch of Zeek's TSV

**Found by:** an independent test of the clients.

**How it showed:** `[warn] disk full` came first in a batch of `send`, and the 1,000 good rows after it were reported as unreadable.

**Cause:** A body counted as JSON if a line began with `{` or `[` before any row, even after `#fields`.

**Fix:** After `#fields`, only a line with Zeek's key `orig_h` begins JSON, as when a file of JSON is joined to one of TSV. Without `#fields`, text in brackets does not begin JSON either.
A stray object before rows that have no header still does, since it may be a record of Zeek's, and the rows are then reported.

**Test:** `TextFormatsTest.aStrayLineAtTheStartOfAZeekBatchCostsNoRow`. `aStrayObjectBeforeZeekRowsWithoutAHeaderCostsNoRow` is expected to fail.

**Cost:** An independent test of this fix found that indented JSON after `#fields` now gets 422, as does a record with `orig_h` after its first 1 KiB. That is open, and `indentedJsonAfterAZeekHeaderIsRead` is expected to fail. The fix stays, because the old bug skipped good rows and `send` still exited with 0.

Both open cases have [since been fixed](stray-json-costs-zeeks-rows.md).
