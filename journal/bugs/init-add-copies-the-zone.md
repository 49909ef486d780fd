# `init --add` gave a new node the last node's zone

**Found by** an independent test of upgrades, by reading.

**How it showed.** In a test, the new node's settings named a zone that nobody had chosen for it. The status could then call replicas spread that share a rack.

**Cause.** The last node's settings were the model, zone included.

**Fix.** The zone is left out, and the command says to add it. The status already warns of a node without one.

**Test.** `InitCommandTest.anAddedNodeDoesNotInheritAZone`.

**Cost.** The operator writes one more line.
