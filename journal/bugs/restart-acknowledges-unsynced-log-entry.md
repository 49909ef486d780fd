# After a kill, an entry that was never synced was acknowledged

**Found by** an independent test of storage.

**How it showed.** A node was killed between an entry's write and its sync. After the restart the sender's retry got 200, and a power cut then lost the entry and left a gap in the log.

**Cause.** Ratis takes all that it can read for synced, and Ringstream synced only the folders of the log.

**Fix.** If the last file has entries beyond the log's `SyncMark`, `LogRecovery` copies it and syncs the copy. A sync alone would not do, because Linux never
writes a page again after a failed sync. The same holds for names, so a node syncs every folder under its data folder when it starts.

**Test.** `LogRecoveryTest.anEntryThatAnEarlierProcessMayNotHaveSyncedIsWrittenAgain`, `DataFolderTest.namesThatTheLastProcessMayNotHaveSyncedAreSyncedAtTheStart`,
and `PowerCutIT`, whose second power cut follows a kill.

**Cost.** A start syncs each folder once, and may copy up to 4 MB for each log.
