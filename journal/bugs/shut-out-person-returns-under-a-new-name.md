# A person who was shut out returned after a rename or a restore

**Found by:** an independent test of the guards.

**How it showed:** Somebody who had no session when they were shut out got in under a new name. After a restore, nobody was shut out.

**Cause:** The cluster knew accounts only from sessions, and no backup had the list.

**Fix:** The cluster remembers the accounts of the last 2,000 names, and adds an account that it refuses under a name that is shut out. Shutting out ends the account's sessions under other names too. Backups, and the store's file of revocations, have the list.

**Test:** `SignOnUpdaterTest`, `RestoreUpdaterTest` and `AccessRestoreTest`.

**Cost:** Up to about 280 KB of metadata, with 2,000 names of the greatest length.
