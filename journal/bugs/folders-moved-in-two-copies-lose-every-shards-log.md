# Folders that were moved in two copies lost every shard's log

**Found by:** an independent check of clients' requests against the promises.

**How it showed:** The folders were copied while the nodes ran, and again after a stop, to the same place. The cluster then said that every shard had lost acknowledged links.

**Cause:** The first copy left `log_inprogress_N`, and the second added `log_N-M`. Recovery took the stale file for the log's end, and so the log for damaged.

**Fix:** An open file is deleted if a closed one has all its entries, and the sync mark is newer than the open one and covers the closed one.
An older copy over a newer folder leaves the same two files, but an older mark, and is judged as before.

**Test:** `LogRecoveryTest.anOpenFileThatAnEarlierCopyLeftBehindIsDeleted`, and the test after it for the other order.

**What remains:** If the first copy caught entries that a later leader replaced, the files disagree, and that replica still counts as damaged.
