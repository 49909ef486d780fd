# Aging deleted new links once a slow clock was put right

**Found by:** an independent test of holds and aging.

**How it showed:** A new cluster's clock was 40 days behind. It was put right and confirmed, and aging with a retention of 30 days dropped half of the links, which were minutes old.

**Cause:** The confirmation did not record the jump, so it counted as age. Setting the policy had also ignored that its client had another time.

**Fix:** Aging cannot be set from a clock that disagrees. Jumps are recorded, and aging, cuts and holds leave them out. See [the design](../jumps-are-no-age.md).

**Test:** `TimeGuardTest.agingIsRefusedFromAClientWithAnotherTime`, `PolicyRunnerTest.aJumpOfTheClocksIsNoPartOfTheRetention`, `JobPredicatesTest` and `ClockJumpsTest`.
