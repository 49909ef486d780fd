# The status is silent about what stands still, or says that it will mend itself

**Found by** the independent tests of recovery, beside most of their other finds.

**How it showed.** A shard had no leader for good, and the status had no warning, or said "Links are still saved, and answers will be back by themselves".
A member that never caught up and a purge that never ended were not named either.

**Cause.** The warnings looked only at one moment. They knew of a shard without its majority, and the reassuring sentences were unconditional.

**Fix.** `controller.state.StallTracker` times unfinished work, and `controller.RecoveryWarnings` names a shard that has had no leader for 5 s, a replica that has
not moved for 30 s, and a purge that has not moved for 60 s. The status says that links are saved, that answers will be back, or that replicas
will be made elsewhere only if no shard is stuck and the disks have room. `whole` also needs every shard to have as many replicas as the cluster can hold.

**Test.** `RecoveryWarningsTest`.
