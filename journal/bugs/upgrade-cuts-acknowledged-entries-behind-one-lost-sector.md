# In a log without a mark, one lost sector passed for a torn end

**Found by** an independent test of [the repair of torn logs](power-cut-torn-log-loses-acknowledged-links.md), before that was released.

**How it showed.** A cluster of one of 0.2.0 had 512 bytes of zeros in the middle of a log. The new `check` called it sound, and the node cut off the twenty acknowledged entries behind them.

**Cause.** A folder of an earlier release has no `SyncMark`, so the bytes decide, and only the unreadable entry was looked at.

**Fix.** `LogRecovery` counts the sound entries beyond it. A sole member appends one entry at a time, so any is proof of damage. A follower may be sent up to 128 for one sync:
with fewer than that it cuts them off, warns, and keeps a copy in `aside/`. It is then at worst an older disk.

**What is left.** A lost sector in the very last entry has the very bytes that a power cut leaves, so no reader can tell. The same goes for entries beyond a mark that a power cut has set back, which only a member with peers can have.
With peers that costs nothing: the member is an older disk, and elections allow for one, or with a shard's floor for any number (`LostDisksTest.aLostSectorThatPassesForATornWriteCostsNoEntryIfThereAreOthers`).
In a cluster of one, the controller knows that a shard ends too early, and the cluster refuses. For the controller's own last entry, [the node's copy of the metadata is a witness](sole-member-forgets-a-change-that-its-node-has-seen.md). Watches are not in it, nor is a change that came just before a crash (`LogRecoveryTest.withoutAMarkALostSectorInTheLastEntryIsDamageToASoleMember`, expected to fail).

**Test.** `LogRecoveryTest.withoutAMarkALostSectorBeforeASoundEntryIsDamageToASoleMember` and `anyOtherMemberKeepsACopyOfWhatItCutsOffThen`.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
