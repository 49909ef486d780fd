# A costly mute, cut, hold or dry run held a node's loop for seconds

- **Found by:** the project's own review
- **How it showed:** The costliest accepted predicates took 2 to 12 s for one chunk, and nothing else ran on that loop meanwhile.
- **Cause:** Readers looked at the time only between chunks of 4,096 links. The weight of a predicate also assumed 16 tags, though taggings can give a link 516.
- **Fix:** `ReadFilter` adds up the weights of all predicates that a chunk meets, with the chunk's real number of tags, and works through it in parts of 500,000 steps.
  A reader may stop after any part.
- **Test:** `CostlyPredicateTest`
- **Cost:** Under a costly predicate, a chunk's names are fingerprinted once for each part.
- **The purge:** It rewrote a segment in one turn of the loop for maintenance. Since `42801a58` it gives way, and `ReplicaMaintenanceTest.otherWorkGoesOnWhileACostlyCutIsPurged` passes.

Holds still have no limit on their total cost, on purpose: a refused hold would leave evidence unprotected, and a slow cut can be cancelled.
