# `send --follow` said nothing of a missed file whose name had nothing in common with the last

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** the project's own record.

**How it showed:** The log was rotated to `monday` and then to `tuesday` while the command was stopped. `tuesday` was neither sent nor named.

**Cause:** Only files whose names resembled the last one's were reported.

**Fix:** If the last file was given a name with words and no date, nothing follows from it. After a restart or a pause, one warning then lists all
unknown files beside it that have changed. They are not sent: a neighbour's log can have the same bytes, times and owner, so only `--rotated` can say whose they are.

**Test:** `RotatedFilesTest.missedFileWhoseNameHasNothingInCommonWithTheLastIsReported`. `missedFileIsSentWhateverItsName` is still expected to fail.
