# `send --follow` sent a neighbour's log as its own

**Found by:** an independent test of the fixes.

**How it showed:** With logs fw1 and fw2 in one folder, rotated to `fw1.1.txt` or `fw1-DATE.txt`, each command also sent
the other's file, under its own sensor.

**Cause:** The scheme of names that 6d1507b learns from the last file let every number vary.

**Fix:** Only the date may vary, or else the last number, and never a part of the log's own name.

**Test:** `LogReaderTest.neighbourWhoseNameDiffersInADigitIsReportedAndNotSent`.

**Cost:** A missed rotation whose name differs in other numbers is not sent, only named in a warning. A neighbour's file
can draw that warning too.
