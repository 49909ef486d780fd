# A returning node with a large gap can still fill its own disk (open)

- **Found by:** an independent test of [the earlier fix](returning-node-fills-its-own-small-disk-and-cannot-start.md)
- **How it showed:** A node with a disk of 150 MB was killed at 70%. The others took more links than it had room for, a cut was done, and more links followed. Three seconds after its start it exited because its log could not be written, and no later start could write `identity`. 3 of 3 runs. With no cut or a small gap, 0 of 6.
- **Cause:** By our reading, not traced. The replica fills its gap before its log has caught up, and before the purge that would free room. `CatchUpRoom` goes by the free space, and so sees neither entries that wait for the log's writer nor a gap's write under way.
- **Fix:** None yet. The gap and the logs should take their room from one account. Making every gap wait for its log is no substitute: the other shards' logs still compete, and a replica under heavy load might never be repaired.
  Not rewriting an unchanged `identity` would not let the node start either: opening each log writes its `synced` as a new file.
- **Way round:** Give the node a larger disk, or an empty folder. No link is lost.
- **Test:** Three are expected to fail, one for each step. `CatchUpRoomTest.roomForAWriteThatIsUnderWayIsNotGivenAgain` shows the same room given twice, `FullDiskTest.aNodeOutlivesMetadataThatItHasNoRoomFor` the exit, and `DataFolderTest.aFolderOpensWithoutAFreeByte` the failed start. None runs the race itself.
