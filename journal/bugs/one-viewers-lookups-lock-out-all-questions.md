# One viewer's lookups got nine in ten of everybody else's questions refused

**Found by:** an independent test of questions.

**How it showed:** Five lookups of 9,999 names kept the head's queue exactly full. Other tokens' questions got 503 on
every node, and alerts came seconds late.

**Cause:** The queue's 50,000 places were given first come, first served.

**Fix:** Each question carries its token's name, and the head shares the places by token, as the gateway shares memory.
The watches have places of their own.

Two other queues behind the gateway went by order of arrival, and now go by token as well: a replica's memory for scans
(`TightBudgetTest.oneTokensScansLeaveAReplicaRoomForAnothers`), and the compiler of predicates (`PredicateCompileQueueTest`).

**Test:** `RingHeadTest.oneTokensLookupsLeaveRoomForOthersAndForTheWatches`.

**Cost:** A token that is alone gets seven eighths of the queue.
