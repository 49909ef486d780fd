# A slow node causes a loop of ring epochs

**Found by** an independent test of the core.

**How it showed.** Six ring epochs began in 7 s, each because "a node in the ring is slow". Each one rolled the ring back to its checkpoint.

**Cause.** By the code, a new stage goes to a slow node if the others are full or under suspicion. As soon as one of them was free again, the stage was moved, and the replay needed the slow node again.

**Fix.** After a new stage has had to go to a slow node, no ring epoch begins because of a slow host for 30 s. Most such stages have retired by then. A host that fails still loses its stage at once.

**Test.** `RingReconcilerTest.aStageThatHadToGoToASlowNodeDoesNotRollTheRingBackAtOnce`.

**Cost.** Such a stage can slow answers for up to 30 s longer.
