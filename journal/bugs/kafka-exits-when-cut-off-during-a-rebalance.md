# `kafka` exited with code 2 if it was cut off just after a rebalance

**Found by:** an independent test of the senders.

**How it showed:** With `group.protocol=consumer`, a stall of 9 s ended the command with "The coordinator is not
aware of this member".

**Cause:** Only some of the errors after which the next poll joins the group again were caught.

**Fix:** `GroupMember` passes over all errors of a lost membership, also when they are wrapped.

**Test:** `GroupMemberTest.aMemberThatTheGroupHasForgottenGoesOn`.
