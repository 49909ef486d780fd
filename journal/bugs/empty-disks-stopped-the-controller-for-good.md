# A majority of empty disks stopped the controller for good

**Found by:** the fault tests. It was a known issue.

**How it showed:** With two of three members empty, the third was never elected, whatever the operator set.

**Cause:** Empty logs may have forgotten commits, so their votes made no quorum. No setting changed that.

**Fix:** A member that is started with `despite-loss` counts those votes as a shard does, until its log has another entry. `true` is not enough, because a member's own latest disk may lack what the other two had committed.

**Test:** `TwoFaultsTest.theOneDiskWithEverythingLeadsTwoEmptyOnesOnceTheLossIsAccepted`. It used to expect an election with `true`, and now requires none.
