# `trust-disk` gave up confirmed changes although a node could tell

**Found by** a review of the known issues.

**How it showed.** The guide's remedy for a loss and a restart is `trust-disk = true`. On an older disk, the cluster then went on without confirmed holds and links, even if a running node had seen them. The same setting also gave up a lost file of producers, so that retries counted twice.

**Cause.** One setting meant both "this disk is the latest" and "go on although it is not".

**Fix.** `true` now means only the first. Witnesses, overwritten folders and lost files of producers are overruled only by `despite-loss`. A node with either value logs what it may give up. [The decision](../accepting-a-loss.md) has more.

**Test.** `WitnessCheckTest.aTrustedDiskThatIsKnownToBeOlderLeadsOnlyIfTheLossIsAccepted`, `TrustedDiskTest` and `OlderDisksIT`.

**Cost.** A leader with `true` waits up to eight seconds after its start for silent nodes, like any other.
