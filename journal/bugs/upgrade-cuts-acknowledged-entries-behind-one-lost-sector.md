# In a log without a mark, one lost sector passed for a torn end

**Found by** an independent test of [the repair of torn logs](power-cut-torn-log-loses-acknowledged-links.md), before that was released.

**How it showed.** A cluster of one of 0.2.0 had 512 bytes of zeros in the middle of a log. The new `check` called it sound, and the node cut off the twenty acknowledged entries behind them.

**Cause.** A folder of an earlier release has no `SyncMark`, so the bytes decide, and only the unreadable entry was looked at.

**Fix.** `LogRecovery` counts the sound entries beyond it. A sole member appends one entry at a time, so any is proof of damage. A follower may be sent up to 128 for one sync:
with fewer than that it cuts them off, warns, and keeps a copy in `aside/`. It is then at worst an older disk.
A lost sector in the very last entry of such a folder cannot be told from a torn write, by any reader.

**Test.** `LogRecoveryTest.withoutAMarkALostSectorBeforeASoundEntryIsDamageToASoleMember` and `anyOtherMemberKeepsACopyOfWhatItCutsOffThen`.
