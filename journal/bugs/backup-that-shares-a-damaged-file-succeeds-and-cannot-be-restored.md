# A backup that shared a damaged file succeeded, and could not be restored

**Found by:** an independent test of backups. The documents had stated it as a limit.

**How it showed:** A page of the first backup was cut short. The second backup exited with 0, and its restore failed on that page.

**Cause:** Shared pages, edits and parts of the settings, and the pages of an earlier attempt, were trusted by their names.

**Fix:** A node reads each such file and verifies its checksum and key. If that fails, it writes the links again. See [the decision](../verifying-backups.md).

**Test:** `ShardUploadTest.aDamagedFileIsNotShared` and `aDamagedFileOfAnEarlierAttemptIsWrittenAgain`.

**Cost:** Each backup downloads its whole size. During an upgrade, nodes of 0.3.0 still do not read what they share.
