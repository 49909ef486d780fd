# `send --follow` sent a rotation in xz or bzip2 as records

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the clients.

**How it showed:** With `--rotated 'LOG*'`, the command ended with code 2 at the compressed bytes, and again at every start.

**Cause:** Only gzip and zstd were recognized, so such a file passed for a plain one that had been missed.

**Fix:** A rotation in xz, bzip2, lz4, zip or compress is named in a warning, and is not read.

**Test:** `MissedFilesTest.rotationThatCannotBeDecompressedIsReportedAndNotSent`.

**Cost:** The warning can come for a file that was sent before it was compressed, since its content is not seen.
