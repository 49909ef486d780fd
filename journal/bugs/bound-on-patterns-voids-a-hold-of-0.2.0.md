# A hold of 0.2.0 with a pattern near the limit of size kept every link

- **Found by:** an independent test of the fixes for deletion
- **How it showed:** After the upgrade, a cut under a hold on `^domain:([A-Za-z0-9]|-|_){1,63}\.([A-Za-z0-9]|-|_){1,63}\.ru$` dropped nothing. No release had this bug.
- **Cause:** [The workaround for `W` and `[Ww]`](pattern-with-both-cases-drops-wrong-links.md) put an empty group before each alternative. That made programs
  [much larger](short-pattern-with-many-alternatives-stops-nodes.md), so it needed a bound, which refused patterns that 0.2.0 had accepted. A hold that does not compile keeps every link.
- **Fix:** `CapitalGuard` replaces that workaround. It turns each capital into a class with a surrogate, which no name has. RE2/J compares classes correctly, and
  still merges them, so the program does not grow. The bound of 5,000 instructions stays, for patterns that were small only because RE2/J merged what differs.
- **Test:** `PatternMeaningTest.aPatternNearTheLimitsThatVersion02AcceptedStillMeansTheSame`. `noAcceptedPatternRunsAsAHugeProgram` replaces the test that expected two
  patterns to be refused: it checks the size of their programs, and that a third is refused.
