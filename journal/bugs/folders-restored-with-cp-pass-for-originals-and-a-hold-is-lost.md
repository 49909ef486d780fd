# Folders that were restored with `cp` passed for originals, and a hold was lost

**Found by** an independent test of storage.

**How it showed.** Three of five nodes committed a hold. Two of them got older folders back with `cp -a copy/. data/`, and the third stayed away. The cluster answered without the hold, and a cut dropped all 100 held links.

**Cause.** A copy was known only by the inode and time of birth of one file. `cp` keeps both when it overwrites.

**Fix.** The controller's log keeps an empty file whose name is an index that it has synced (`ProgressName`). An older copy has another name, so both files are there afterwards, or one is ahead of the log. [The decision](../overwritten-folders.md) has the options, and what no node can notice.

**Test.** `LostDisksTest.withoutAWitnessTwoOldCopiesAndThoseThatLagElectNobody`, in place, and `SyncMarkTest`.

**Cost.** Each member of the controller renames one file up to ten times a second, without a sync. A tool that copies a running node may report that this file has vanished.
