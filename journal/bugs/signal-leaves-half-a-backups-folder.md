# A signal left half a backup's folder

**Found by:** an independent test of backups, from the code.

**How it showed:** SIGTERM or Ctrl-C during `backup --to FOLDER` left the folder. No restore took it, but it held links and webhooks' secrets, and the same command then refused to run.

**Cause:** The command deleted the folder only after an exception, and the signal ended the process without one.

**Fix:** The signal interrupts the command, and the process waits until the folder is deleted. A file error now deletes it too.

**Test:** `BackupIT.aBackupThatASignalStopsLeavesNoFolder`.

**Limit:** After SIGKILL or a power cut, no code of the command runs. The next run with that folder says that it exists.
