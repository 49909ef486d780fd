# A returning node with a large gap can still fill its own disk

- **Found by:** an independent test of [the earlier fix](returning-node-fills-its-own-small-disk-and-cannot-start.md)
- **How it showed:** A node with a disk of 150 MB was killed at 70%. The others took more links than it had room for, a cut was done, and more links followed. Three seconds after its start it exited because its log could not be written, and no later start could write `identity`. 3 of 3 runs. With no cut or a small gap, 0 of 6.
- **Cause:** By our reading, not traced. The replica fills its gap before its log has caught up, and before the purge that would free room. `CatchUpRoom` goes by the free space, and so sees neither entries that wait for the log's writer nor a gap's write under way.
- **Fix:** The gap, the logs and the purge take their room from [one ledger](../disk-ledger.md), and a ballast lets the node start. Making every gap wait for its log is no substitute: the other shards' logs still compete, and a replica under heavy load might never be repaired.
  Not rewriting an unchanged `identity` would not let the node start either: opening each log writes its `synced` as a new file.
- **Test:** `DiskLedgerTest.roomForAWriteThatIsUnderWayIsNotGivenAgain`, and `SmallDiskIT` for the start without room. `SmallDiskIT` also runs the whole story, but 0.2.1 passes that too, so no test reproduces the race itself.
