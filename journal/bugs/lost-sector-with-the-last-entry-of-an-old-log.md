# A lost sector that held exactly an old log's last entries went unnoticed

**Found by** an independent review of the logs of 0.1 and 0.2.0. It was long listed as a limit.

**How it showed.** In a cluster of one, the controller's log opened without its last entries, and said nothing unless they had changed the metadata.

**Cause.** Those versions did not record how far a log was synced, and zeros follow the last entry of a sound log too.
The wrong guess was that any log could hide such a loss. The old test zeroed the file from an arbitrary byte on, which no lost sector does.
The entry before the lost ones stays whole only if the sector begins where it ends, or within zeros at its end.

**Fix.** Without a mark, such a log is in doubt if its open file goes on with zeros from a sector's first byte. That includes a newest file that is all zeros.
The node and `check` then ask for `trust-disk`, as they do for an incomplete entry. If the node's own copy of the metadata then proves a loss, it asks for `despite-loss`.

**Test.** `LogRecoveryTest.withoutAMarkNoLostSectorGoesUnnoticed` zeroes each sector in turn, and `withoutAMarkALostSectorThatHeldAWholeFileNeedsTheOperatorsWord` opens such a log.
An independent test made real logs of 0.1 and 0.2.0 end at a sector. Clusters of one refused the damaged logs, and a sound one of 0.1 started with `trust-disk`.
Clusters of three started whole, and sound logs of 0.2.1 and 0.3.0 needed no setting. After the same loss in a shard's log, `check` saw nothing, but the node answered 503 and the status named the loss.

**Cost.** About one sound cluster of one in 512 happens to end there. Its first start after 0.1 or 0.2.0 stops, and it must be started once with `trust-disk`.
A disk that gives back a sector's earlier bytes is still not noticed. That is an older disk, and has the bytes of a sound log.
So the only fix is to refuse every such cluster of one, whose folders must open. `withoutAMarkTheLossOfTheWholeLastEntryIsSuspected` stays marked for that case.
