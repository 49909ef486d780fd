# A deposed leader forgot the new members, and a later partition gave two leaders

**Found by** an independent check of clients' records under faults.

**How it showed.** The controller's leader was cut off for six seconds while a member was drained. Later a partition put those two on one side. Both sides elected a controller and acknowledged links and holds, and one side's were lost. Without the partition, the move never ended and `whole` stayed false with no warning.

**Cause.** Ratis takes the configurations of an append before it truncates the entries that the append replaces. The truncation then drops the new configurations from memory too. The log had them, but the member counted votes by the old list. Shards run the same code.

**Fix.** After each append, a member adopts those of its configurations that its log has and that are newer than the one in memory (`MembershipElections.restore`).
No election [begins before that](stalled-thread-lets-a-member-stand-by-a-wrong-list.md).

**Test.** `TruncatedMembersTest`, which failed in three runs of four without the fix.

**Cost.** One more private method of Ratis is called.
