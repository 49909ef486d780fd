# `restore` left out mutes that were in force, and then set the watches

**Found by:** an independent test of the operator's tools.

**How it showed:** An upgraded cluster had twelve mutes with patterns. Eight were restored, so groups were joined and a watch raised a false alert.

**Cause:** A restored mute was placed as a new one, under a limit on their cost that 0.1 did not have.

**Fix:** A restored mute is exempt from that limit. If a mute's predicate is refused for another reason, no watch is set until the operator has replaced it.
A webhook that is left out is now named.

**Test:** `BackupIT.costlyMutesAndAHoldThatNoLongerCompilesDoNotSpoilARestore`.
