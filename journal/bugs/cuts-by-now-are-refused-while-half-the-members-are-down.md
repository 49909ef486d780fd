# Cuts that use `now` were refused while half of the members were down

**Found by:** a review of the documented limits.

**How it showed:** A node that started meanwhile had no agreed time, and `clock confirm` was refused too.

**Cause:** The vote needed a majority of all members, though the controller needs only a majority of its own.

**Fix:** Once a new leader has waited for the others, it is enough that all clocks that it hears agree, if one of them goes on from an agreed time or an admin confirms it. The status asks for that.

**Test:** The two tests of `ClockVoteTest` that begin with `withMostMembersDown`.
