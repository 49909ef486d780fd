# With a member away and long holds, the tenth cut was refused for good

- **Found by:** an independent test of deletion
- **How it showed:** Under two holds of 1,000 names, a cut of one name got 429 after nine cuts that were all done.
- **Cause:** Each cut has a copy of the holds. Every metadata update repeated all jobs from the first unpurged one, and must fit 1
  MiB.
- **Fix:** An update leaves out all jobs that have ended, and says by one number which are purged. The holds no longer count
  towards a predicate's length. Memory still needs a bound: under long holds, cuts are refused once the unpurged ones take 8 MiB,
  which is 80 such cuts, with advice to remove the absent member.
- **Test:** `AcceptedJobsTest.cutsUnderLongHoldsGoOnWhileAMemberIsAwayAndArePurgedWhenItReturns`.
- **Cost:** The controller's log entries have a new field, which earlier releases refuse.
