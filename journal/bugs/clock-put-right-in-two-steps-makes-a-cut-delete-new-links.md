# A slow clock that was put right in two steps made a cut delete new links

**Found by:** an independent test of [the rule that a jump is no age](../jumps-are-no-age.md).

**How it showed:** A clock was 40 days and an hour behind. Its hour was put right, links arrived, and then its date was put right and confirmed.
A cut of links over 30 days old dropped those links.

**Cause:** The controller recorded only times that were agreed, though the time after an unconfirmed jump dates links too.

**Fix:** It also records a time that is not agreed, and each step ahead of that time is a jump at once. A step back undoes it.

**Test:** `TimeGuardTest.theStepsOfATimeThatIsNotAgreedAreNoAgeEither` and `aJumpThatIsTakenBackLeavesNoTrace`.
