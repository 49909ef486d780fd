# `BackupUnderLoadIT` could fail to finish a backup between a cut's order and its effect

**Found by:** a full run of the tests.

**How it showed:** Each of ten cuts overtook its backup, which gave up as it should. The test then failed for want of its case.

**Cause:** A cut there takes about 1 s, and a backup 0.6 to 1.2 s, before this version's later fixes as after them. All ten tries were the same race, so they could all be lost. Holding the backup's first request in a relay did not help, since the copying is what takes the time.

**Fix:** Each further try's cut drops the same links with a costlier predicate, so that the tenth takes about 2 s. The first try, the load and every assertion are as before.

**Test:** `BackupUnderLoadIT`.
