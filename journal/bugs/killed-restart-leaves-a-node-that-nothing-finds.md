# A killed `local restart` leaves a node that no later command finds

**Found by** an independent test of recovery, on an overloaded machine.

**How it showed.** A node that was repairing a damaged log seemed to stop three times, with 146 MiB still set aside. It looked like [a full disk](damaged-log-repair-overfills-the-disk.md).

**Cause.** The test killed each `local restart` that took over eight seconds. With 16 busy loops on two cores, the command never got as far as the launch, in two runs of two, and nothing was set aside.
But the command launches a node first and records its process afterwards. When we killed it in between, the node ran on unrecorded and kept its ports, so each later restart waited in vain.
That gave the same report, with 46 MiB set aside and the disk at 82%.

**Fix.** `local restart` and `local stop` find a cluster's nodes by their arguments, whatever `cluster.json` says. A test that kills every start before its launch still fails, as it must.

**Test.** `LocalCommandIT.aNodeWhoseLaunchWasNeverRecordedIsEndedByTheNextRestart`.
