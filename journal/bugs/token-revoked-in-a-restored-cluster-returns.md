# A token that a restored cluster had revoked came back

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** A cluster was restored, backed up to the same store, and revoked a token. Restoring the first cluster's backup again brought the token back.

**Cause:** A restore read only the revocations of the cluster that had made the backup.

**Fix:** It reads those of every cluster with a backup in the store, since the store does not say which was restored from which.

**Test:** `AccessRestoreTest.whatARestoredClusterHasRevokedStaysSoInTheBackupsOfTheFirst`.

**Cost:** People whom an unrelated cluster in the same store has shut out are shut out too, and its damaged file holds back the tokens.
