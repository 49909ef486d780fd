# The command of 0.3.1 made a backup whose watches could not be restored

**Found by:** an independent test of backups and restores.

**How it showed:** It reported a good backup of a cluster with a watch on a group, and stored that watch without its group.

**Cause:** The number of the backup format had not been raised for the new fields.

**Fix:** The format is 4. A node takes 3 only until the upgrade is finalized, and the client falls back to 3 for a node that has yet to be upgraded. The commands of 0.3.1 and 0.4.0 send the same number, so both are refused.

**Test:** `BackupIT`, which asks with the earlier format.
