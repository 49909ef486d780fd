# A sync that failed while a log was opened threw the sound log away

**Found by** an independent test of storage.

**How it showed.** One sync failed once on two of three nodes as they started. Both set the controller's log aside and ran on empty, and the controller was gone for good.

**Cause.** `RatisLogFactory` took every exception of a start for damage, though a start also reads, writes and syncs.

**Fix.** Only a `CorruptFileException` sets a log aside. `LogRecovery` throws it from bytes that it has read, before anything is changed. Any other failure stops the node.
A log that was set aside is no longer vouched for in a new epoch. Folders in `aside/` get a name that is free, also after an operator has removed one, and both ends of the move are synced.

**Test.** `LogRecoveryTest.noOtherFailureDoes`, and `FailedVoteSyncIT`.
