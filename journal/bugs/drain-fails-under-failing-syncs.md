# `nodes drain` gave up while the syncs of two nodes failed

**Found by** the script for [a failed sync of the list of members](failed-sync-of-the-members-file-stops-a-shard-at-the-next-restart.md).

**How it showed.** In four of five runs, the drain ended with 503 "no leader found" after 30 s.

**Cause.** The fault was in the script. Both faulty nodes stopped, as they must, about 0.2 s apart. The script started only the first one again.
That left the controller of a cluster of four with [a loss and a restart](a-loss-and-a-restart-stop-a-controller-of-three.md). The logs of two such runs both show it.

**Fix.** The script starts every node that stops. The product did not change.

**Test.** The script then passed five runs of five, with the same faults.
An independent review saw the same failure on 0.3.0 with the old script: the two nodes stopped 29 ms apart, and one stayed down. Once that one was started, the drain succeeded.
`FailedVoteSyncIT` had only failed this sync while a single node started. It now also fails it on two of four nodes during a drain, demands that both stop, and restarts all nodes after a purge.
