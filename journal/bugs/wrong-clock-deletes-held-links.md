# One node's wrong clock made a cut delete links that a retention hold kept

- **Found by:** the project's own review, and shown by an independent test of deletion
- **How it showed:** One node of three was 40 days ahead. A cut that was ordered through it dropped 100 links that were 15 s old,
  in spite of a hold on the last 30 days.
- **Cause:** `now`, for the cut and its holds, came from the clock of the node that was asked. No node compared its clock with
  another's.
- **Fix:** Each heartbeat carries the node's clock. `ClockVote` replies with the median, and says whether most members are within
  a minute of it. `ClusterClock` carries that time on by the monotonic clock, and every part of a node reads it in place of the
  system's. So a node with a wrong clock keeps working, and the status names it. Without a majority, a node keeps the last agreed
  time. If it never had one, it still takes links, with the later of the middle clocks, but refuses jobs that use `now` and runs
  no policy.
- **Test:** `ClockVoteTest`, and `PolicyRunnerTest.withoutAMajorityOfClocksNoCutThatDependsOnTheTimeIsOrdered`.
- **Cost:** Heartbeats have new fields. A node that has just started serves requests only after its first heartbeat, a quarter of
  a second later.
