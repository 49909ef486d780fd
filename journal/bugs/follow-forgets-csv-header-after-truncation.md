# `send --follow` forgot a CSV header when the file was emptied

**Found by:** an independent test of the senders.

**How it showed:** After `copytruncate`, 500 rows were saved with their port as a time in 1970.

**Cause:** Each file got a new, empty header, though the writer does not know of the rotation and writes none.

**Fix:** A header, of CSV or of Zeek, holds until a file has one of its own, and is stored with the place.

**Test:** `LogReaderTest.headerOutlastsATruncationAndARestartUntilAFileHasItsOwn`.
