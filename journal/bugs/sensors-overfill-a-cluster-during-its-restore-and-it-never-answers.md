# Sensors can fill a cluster during its restore, which then waits for room (open)

**Found by:** an independent test of the operator's tools.

**How it showed:** While a restore waited for a missing page, sensors filled the disk. The resumed restore could save no page, and a cut was refused because the restore had not finished. Nothing was lost.

**Cause:** No room is promised to the backup's remaining links, or to the forest that is built at the end.

**Fix:** None yet, and these ways were only reasoned about. Subtracting that room from the shards' credit would stop the restore's own pages too, since they use the same credit. Accepting a cut at that step would apply it to only part of the backup's links. A shard's leader needs two kinds of credit.

**Test:** `DiskRoomTest.sensorsDoNotGetTheRoomThatARestoreStillNeeds`, which is expected to fail.

**Cost:** A restore from a backup's own folder now has the same steps, and so the same fault.
