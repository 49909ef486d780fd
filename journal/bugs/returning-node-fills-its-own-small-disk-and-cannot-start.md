# A returning node fills its own small disk, stops, and cannot start

**Found by:** an independent check of clients' records under faults.

**How it showed:** Three nodes had disks of 150 MB. One was away while the others filled. Back again, it reached the last byte within a second, and further starts failed. It showed twice; three simpler tries missed it.

**Cause:** Read, not traced: a replica without a snapshot sets its links aside and replays its log. The leader's entries then arrive whatever the room, and `aside/` is deleted only once it has caught up.

**Fix:** None yet.

**Test:** None yet.
