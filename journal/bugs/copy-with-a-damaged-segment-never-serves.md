# A cluster of one that was copied with a damaged segment served none of its older links

- **Found by:** an independent test of [the earlier fix](copy-of-a-running-node-skips-a-purge.md), which caused it
- **How it showed:** One of three segments had a flipped bit, and the others still answered. The folder was copied to a new disk. From then on, questions about any link from before the last retired job got 503.
- **Cause:** A copy purges its jobs again, and serves no such link until it is through the retired ones. A purge does not end while a damaged file is kept, and a cluster of one keeps it for good.
- **Fix:** Once the segments and the index are purged, a damaged file or `aside/` holds back only the jobs that are not retired. The retired ones already counted as purged, and links that are recovered from those files go through all jobs anyway.
- **Test:** `ReplicaMaintenanceTest.aDamagedSegmentHoldsBackNoRetiredCut`. The tester's case now passes on real processes.
- **Cost:** None. A later cut still waits for the damaged file, which is still kept.
