# With one slow disk, a cut was never purged

- **Found by:** an independent test of deletion
- **How it showed:** Each sync of one node took 450 ms. After 110 s the cut was not purged, and a healthy node had taken over 300
  snapshots.
- **Cause:** The leader trimmed its log before the slow follower had the erasure, and so sent it a snapshot. That left the
  follower's log empty, with a start of -1, which did not count as erased. It asked for another erasure every 600 ms.
- **Fix:** An empty log behind a snapshot counts as erased. A member waits twice as long after each erasure that it has asked for,
  up to 10 s.
- **Test:** `LogEraserTest.aLogThatTheLeadersSnapshotHasEmptiedIsErased`.
