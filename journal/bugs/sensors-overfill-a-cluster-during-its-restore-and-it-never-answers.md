# Sensors filled a cluster during its restore, which then never ended

**Found by:** an independent test of the operator's tools.

**How it showed:** While a restore waited for a missing page, sensors filled the disk. The resumed restore could save no page, and a cut was refused because the restore had not finished. Nothing was lost.

**Cause:** A shard's credit has bytes and links. Without a forest, the links were unlimited.

**Fix:** During a restore, the credit of links is half of the room that the backup's remaining links will leave, at two new entities a link. The restore's pages use only the credit of bytes. Lowering that instead would stop the pages too. Promising two entities to each link of the backup would shut sensors out of nearly every real restore.

**Test:** `DiskRoomTest.sensorsDoNotGetTheRoomThatARestoreStillNeeds` and `RestoredPageCreditTest`.

**Cost:** With 150 MB of disk, sensors got 120,000 links in during the restore, where they had got 2.6 million. A backup that by itself nearly fills the disks can still lack room for its forest. In a restore from a plain folder, the pages so far count against the sensors' part.
