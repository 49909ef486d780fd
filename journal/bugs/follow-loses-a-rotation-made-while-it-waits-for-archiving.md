# `send --follow` lost a rotation that was made while it waited for archiving

**Found by:** an independent test of the fix that made it wait.

**How it showed:** Zeek's log was rotated twice before the first file reached the archive. The second file was never sent, and nothing said so. Version 0.3.0 stopped with an error there.

**Cause:** The command waited only for the file that it had open. When that arrived, it went on with the newest log, and later took the second file for an old one.

**Fix:** It goes on only when every rotation that has appeared beside the log, and that it has not had open, has been archived. After ten minutes it stops, and names those files.
A first version also waited for the file that it had read. The same test showed that this stalled behind an archiver that copies, and leaves the original.

**Test:** `UnusualRotationsTest.twoRotationsAreAwaitedOnTheirWayToTheArchive` and `anOriginalThatTheArchiverLeavesBehindStopsNothing`.

**What remained:** [A restart between two archivings](follow-restarted-between-two-archivings-loses-the-second.md).
