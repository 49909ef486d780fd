# `send --follow` skipped a file that svlogd had rotated while it was down

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** After two rotations of `current` to `@TAI64N.s`, 1,000 of 1,500 lines were saved. A first fix added a warning.

**Cause:** The stamp is hexadecimal, so it fitted no known scheme of names.

**Fix:** For a log named `current`, these names are rotations. svlogd, multilog and s6-log give each log a folder of its
own, so they cannot be a neighbour's.

**Test:** `LogReaderTest.restartReadsAMissedFileOfSvlogd`. It replaces a test that accepted a warning.
