# `send --follow` sent a neighbour's log as its own

**Found by:** an independent test of the fixes.

**How it showed:** With logs fw1 and fw2 in one folder, rotated to `fw1.1.txt` or `fw1-DATE.txt`, each command also sent
the other's file, under its own sensor.

**Cause:** The scheme of names that 6d1507b learns from the last file let every number vary.

**Fix:** Only a date may vary, or a number that a renaming added to the log's own name. A first fix let any last number
vary, so `fw-2.txt` still passed for the successor of `fw-1.txt`. Nothing but its name says that a file once was the
log, so such a file is now named in a warning and not sent, and `--rotated` lets the user say which files are the log's.

**Test:** `LogReaderTest.neighbourWhoseNameDiffersInADigitIsReportedAndNotSent`, and
`RotatedFilesTest.neighbourWhoseNameDiffersInItsLastNumberIsReportedAndNotSent`.
`LogReaderTest.missedFilesAreKnownByTheNameThatTheLastOneWasGiven` required the guess, with `old-1.txt`. It now uses `old-log-1.txt`.

**Cost:** A missed rotation with such a name is sent only with `--rotated`. A neighbour's file can draw the warning.
