# Turning `each_neighbor` off and on repeated a watch's alerts

**Found by:** an independent test of watches.

**How it showed:** Every pair alerted a second time.

**Cause:** A watch forgot its pairs when the option changed.

**Fix:** It keeps them, and a name that has alerted with a neighbour counts as having alerted. The pairs count towards the limits on all watches. The log entry says which rule applies, so the fix begins when an upgrade is finalized.

**Test:** `LinkWatchEvaluatorTest.turningEachNeighborOffAndOnRepeatsNoAlert`.

**What remains:** A cut while the option is off ends all pairs, so they alert again. The shards then report one link for each name. Reporting all neighbours would slow every cut for a busy name, and keeping the pairs unchecked would lose alerts. `aCutWhileEachNeighborIsOffRepeatsNoAlert` is expected to fail.
