# `send --follow` sent a neighbour's log as its own

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes.

**How it showed:** With logs fw1 and fw2 in one folder, rotated to `fw1.1.txt` or `fw1-DATE.txt`, each command also sent
the other's file, under its own sensor.

**Cause:** The scheme of names that 6d1507b learns from the last file let every number vary.

**Fix:** Only a date may vary, or a number that a renaming added to the log's own name. A first fix let any last number
vary, so `fw-2.txt` still passed for the successor of `fw-1.txt`. Nothing but its name says that a file once was the
log, so the command now ends with code 2 before such a file, until `--rotated` says which files are the log's.

**Test:** `LogReaderTest.neighbourWhoseNameDiffersInADigitIsReportedAndNotSent`, and
`RotatedFilesTest.fileWhoseNameDiffersInItsLastNumberIsRefusedUntilTheUserSaysWhoseItIs`.
`LogReaderTest.missedFilesAreKnownByTheNameThatTheLastOneWasGiven` required the guess, with `old-1.txt`. It now uses `old-log-1.txt`,
and the new test has the old names.

**Cost:** A missed rotation with such a name is sent only with `--rotated`. A neighbour's file can draw the refusal, or a warning.
