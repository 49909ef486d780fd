# `restore` replaced the new cluster's hold with the backup's weaker one

**Found by:** an independent test of the operator's tools.

**How it showed:** The new cluster had `retention` at 90 days, and the backup at 30. `restore` said nothing, and the next cut dropped links of 60 days. `--resume` undid later changes in the same way.

**Cause:** Holds, watches and webhook prefixes were set without a look at what the cluster had.

**Fix:** A hold with the same id and another predicate stops the restore before any link is sent. With `--resume` it stays, and is named, and so is a watch that differs. The backup's prefixes are added to the cluster's, unless the audit log shows that prefixes were set since the restore began.

**Test:** `BackupIT.aRestoreReplacesNoHoldOrWatchAndBringsNoWithdrawnPrefixBack`.
