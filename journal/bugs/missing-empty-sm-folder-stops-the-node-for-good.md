# A log without its empty folder of snapshots stopped the node at every start

**Found by** `HistoryIT`, and an independent test of storage, before the change that caused it was released.

**How it showed.** A copy of a disk left out `control/log/*/sm`, which is empty until the first snapshot. The node stopped at every start, and `check` called the folder sound.

**Cause.** Ratis creates that folder only for a new log. Its absence used to set the log aside, and stopped the node once [only proven damage did that](failed-sync-at-start-discards-sound-log.md).

**Fix.** `LogRecovery` creates the folder, after it has verified that the log needs no snapshot.

**Test.** `LogRecoveryTest.aCopyWithoutItsEmptyFoldersOpens`.
