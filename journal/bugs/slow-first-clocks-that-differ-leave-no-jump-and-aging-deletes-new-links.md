# Slow first clocks that differed left no jump, so aging deleted new links

**Found by:** an independent test of [the rule that a jump is no age](../jumps-are-no-age.md).

**How it showed:** Three new nodes were 40 days behind, and five minutes from each other. Once they were put right, aging with a retention of 30 days dropped half of the links, which were seconds old.

**Cause:** No majority had ever agreed, so the controller had no time from which to measure the jump.

**Fix:** The same as for [a clock that is put right in two steps](clock-put-right-in-two-steps-makes-a-cut-delete-new-links.md).

**Test:** `TimeGuardTest.clocksThatHaveNeverAgreedLeaveAJumpWhenTheyArePutRight`.
