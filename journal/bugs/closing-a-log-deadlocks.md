# Closing a log could deadlock, and leave a shard without a leader

**Found by** an independent test of changes of members, on real processes.

**How it showed.** After a partition during a drain, a shard began a recovery epoch just as it elected a leader. One node never opened or closed a log again, and the shard took no links. A run that held one thread back gave the same, with a thread dump.

**Cause.** Ratis closes a log under its write lock, and waits there for the thread that evicts entries from memory. Each new segment wakes that thread, which then needs the lock. The watchdog sees no cycle, since one side waits in a join.

**Fix.** `RatisLog.close` ends that thread first, with no lock held.

**What is left.** By reading, Ratis could meet the same race when it closes a log by itself, as it does for a candidate that is not among its own members.

**Test.** `ClosingLogTest`.

**Cost.** One more private field of Ratis is read.
