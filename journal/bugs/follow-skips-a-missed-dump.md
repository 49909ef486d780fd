# `send --follow` skipped a missed file that began with the same records as another

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** the project's own record.

**How it showed:** Sorted dumps were rotated by logrotate while the command was stopped or paused. About 2,800 of 7,700 records were never sent, and nothing was said.

**Cause:** A file was known by its first 4 KiB. For the same reason, the command could go on in the wrong copy of an emptied log, and miss late lines in a compressed file.

**Fix:** The state also has where each closed file ended, with a hash of its last 1 KiB. `AlikeFiles` compares a rotation with every known file that begins alike, where the shorter one ends.
It sends one that differs from all, and the rest of one that continues an open file. It warns of one that may be an edited or partial copy of a file that is gone.

**Still open:** Files that agree at both places pass for copies. A checksum of all that was sent would tell them apart, and is left to try. As inodes are used again,
every restart would then have to read the whole log, and a log that was edited in place would be sent again.
One of 2,000 runs of the model sent a dump twice, when `copytruncate` ran twice within one search for a copy, and the command went on in the wrong one.
The copy had moved, so `FileFinder.rescue` sought any file with the part that had been sent, and an earlier dump had that too
(`AlikeFilesTest.dumpIsSentOnceThoughTheLogIsCopiedAgainWhileItsCopyIsSought`, expected to fail).

**Test:** `AlikeFilesTest`, `LogReaderTest.missedFileIsSentThoughItsFirstRecordsAreThoseOfTheLast` and `FollowModelTest.soIsEveryLineOfFilesThatBeginWithTheSameRecords`.
`AlikeFilesTest.missedDumpIsSentThoughOnlyItsMiddleDiffers` is expected to fail.

**Cost:** The state grows by about 200 bytes for each of the last 64 files. A recent compressed rotation is unpacked once more after a restart or a pause. The first start
unpacks the newest one if it is under 16 MiB, and all that begin alike. An older state has no ends, so until at least 64 more files have passed, missed dumps are reported and not sent.
A rotated dump that someone edits is sent again.
