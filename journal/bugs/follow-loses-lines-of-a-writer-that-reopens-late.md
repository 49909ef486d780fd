# `send --follow` lost, or doubled, lines that reached a rotated file late

**Found by:** an independent test of the fixes to the senders.

**How it showed:** A second writer wrote to the old file 2 s after the new one was begun. Its lines were lost in
silence, and a short file was later sent whole again.

**Cause:** The file was closed after one quiet second, and was then known only by a beginning that had since grown.

**Fix:** Partial. It waits three seconds, then goes on watching the file, never sends it again, and warns with the
offset of the first late line. Those lines are still not sent: the stored place is of one file, and moving it back
would repeat the newer file after a restart. A place for each file would fix that. Lines that come while the command
is stopped are not noticed.

**Test:** `LogReaderTest.lateLinesInAFileThatWasLeftAreReportedAndNoneIsSentTwice`;
`lateLinesInAFileThatWasLeftAreSent` is expected to fail.

**Cost:** The first lines after a rotation by renaming wait three seconds.
