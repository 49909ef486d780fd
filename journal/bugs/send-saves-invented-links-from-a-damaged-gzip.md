# `send` saved links that nobody saw from a damaged gzip file

**Found by:** an independent test of the senders.

**How it showed:** After one flipped bit, 1,517 of 1,999 saved links had never been in the file.

**Cause:** What the inflater gave was sent before the checksum at the end had been seen.

**Fix:** A compressed input is read through once before any of it is sent. One from a pipe is kept in a temporary
file.

**Test:** `InputTest.nothingIsReadFromAFileWhoseChecksumIsWrong`.

**Cost:** It is decompressed twice, and a compressed pipe is sent only once it has ended.
