# `send --follow` skipped missed files in silence if their suffixes differed in letters

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** After rotations to `app.log-31Jan2027` and `app.log-01Feb2027`, 200 of 400 lines were saved, with no
warning. It was the same if `olddir` was turned on between two missed rotations.

**Cause:** Only suffixes after a dot were suspected, and the folders below were searched only for a lost file.

**Fix:** Any file with the log's name and the last rotation's separator is named in a warning, and so is one below that
is named as a rotation. `--rotated` has them sent.

**Still open:** Without that option they are not sent. `app.log-errors` may as well be another log, and no file system
records a file's earlier names, so no rule can tell.

**Test:** `RotatedFilesTest.fileWhoseSuffixDiffersInLettersIsReported` and the one after it.
`missedFileIsSentWhateverItsName` is expected to fail.
