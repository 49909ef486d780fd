# Files of producers stayed unmerged until the next snapshot, however many there were

- **Found by:** `ProducerWeekTest`, once batches [left on one beat](../one-beat.md).
- **How it showed:** a node had 102 files of producers where 90 are allowed. No retry was missed.
- **Cause:** a file is merged only once a snapshot has it, and snapshots went by the log's length alone. With fewer and fuller entries, more files came between two snapshots. A quiet shard, which spills every six hours and logs little, had no limit at all.
- **Fix:** a replica takes a snapshot once sixteen files are waiting (`ShardStateMachine.wantsSnapshot`).
- **Test:** the same, unchanged.
