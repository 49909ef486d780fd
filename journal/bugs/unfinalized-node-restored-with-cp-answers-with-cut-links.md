# Before an upgrade was finalized, a restored folder brought dropped names back

**Found by** an independent test of storage.

**How it showed.** A cluster of 0.3.0 ran the new version without being finalized. One node got an older copy back with `cp`, and fresh searches then listed a name that a cut had dropped.

**Cause.** The [list of purged files](../mixed-folders.md) was written only from the second feature level on.

**Fix.** Until then the list is in a second file, which 0.3.0 ignores.

**Test.** `MixedFolderTest.beforeAnUpgradeIsFinalizedOlderSegmentsAreNoticedAndTheRecordKeepsItsFormat`.

**Cost.** One more small file is written for each purge until the upgrade is finalized.
