# A copy of a cluster erased the store's list of people who are shut out

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** The copy only started. A restore then let in a person whom the original had shut out.

**Cause:** Each write replaced the store's list with the cluster's.

**Fix:** A node takes off the list only those whom it has seen shut out since it started, and who no longer are. The two clusters still share the file, so what an admin revokes or lets in within the copy counts for both.

**Test:** `AccessRestoreTest.onlyAClusterThatKnewAPersonAsShutOutLetsThemIn`.

**Cost:** If the nodes restart before the store hears that a person was let in, a restore shuts that person out. It names them.

**Still open:** An admin of the copy lets in a person whom the original shut out after its last backup. A restore of that backup then does not shut the person out. The original repairs the list with its next backup or revocation. `aPersonWhomOnlyACopyLetsInStaysShutOut` is expected to fail.

One fix was tried: never take anybody off the store's list. That test then passed, and `onlyAClusterThatKnewAPersonAsShutOutLetsThemIn` failed. Everybody who was ever shut out would be so again after every restore, even of a backup from long after they were let in. A list for each set of data folders has that fault once a cluster has moved, and [cannot tell a copy on snapshots from the original](copy-of-a-cluster-deletes-the-originals-backups.md).
