# `send --follow` skipped a rotated file that lay beside the log

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** After two rotations while it was stopped, the middle file was never sent: if the files began with
a hole of zeros, were named like `links.1.txt`, or were the targets of a symbolic link.

**Cause:** Files were known by their first 4 KiB, zeros included, and only a few schemes of names counted.

**Fix:** A fingerprint begins after the zeros. The name under which the last file is found shows the scheme.

**Test:** `LogReaderTest.missedFilesThatAllBeginWithAHoleAreToldApart` and
`missedFilesAreKnownByTheNameThatTheLastOneWasGiven`.
