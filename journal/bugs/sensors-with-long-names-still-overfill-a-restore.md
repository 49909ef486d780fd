# Sensors with long names still filled a cluster during its restore

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** With names of 484 bytes, a backup needed 54% of the disk, and sensors took about 60% while the restore waited. It never ended, and questions and cuts were refused.

**Cause:** The sensors' part was worked out from fixed sizes of a link.

**Fix:** A restore from a store records the real size of its backup. Stored bytes beyond 64 a link count three times more against the sensors' part. That factor is the forest's reserve, and was not measured for long names. A restore from a plain folder still assumes 64 bytes for each link to come.

**Test:** `DiskRoomTest.aBackupWithLongNamesLeavesSensorsLessRoom` and `sensorsWithLongNamesGetFewerLinksIntoARestore`.

**Cost:** With long names, sensors get `disk_full` earlier in a restore.
