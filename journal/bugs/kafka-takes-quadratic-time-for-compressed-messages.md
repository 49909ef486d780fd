# `kafka` took quadratic time for messages that are compressed one by one

**Found by:** an independent review of the clients.

**How it showed:** Such messages are readable only alone, and each batch of one came after a bisection of all that waited.

**Cause:** Every batch began by trying a whole MiB.

**Fix:** After a batch had to be cut short, the next tries twice its count, and so on up.

**Test:** `PartitionWorkerTest.messagesThatTravelAloneAreEachReadAFewTimesOnly`.
