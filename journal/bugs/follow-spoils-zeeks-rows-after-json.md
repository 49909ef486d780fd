# `send --follow` spoiled Zeek's rows after Zeek turned from JSON to TSV

**Found by:** an independent review of the fixes to the senders.

**How it showed:** Commas and brackets in rows became spaces, so a DNS record with several answers lost their links.

**Cause:** Whether a log is JSON was decided once, and outlasted every rotation.

**Fix:** For Zeek, each file decides by its first whole line.

**Test:** `RotatedFilesTest.zeekMayTurnFromJsonToTsv`.
