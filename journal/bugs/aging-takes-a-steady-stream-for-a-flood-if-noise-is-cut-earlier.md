# Aging took a steady stream for a flood, if a regular cut thinned the older links

- **Found by:** an independent test of the fixes for deletion
- **How it showed:** Four fifths of the links were lookups, which a cut dropped after a week. Aging warned of a flood, and never
  cut.
- **Cause:** [The test for a flood](flood-makes-aging-delete-all-real-history.md) took the surviving old links for all that had
  arrived.
- **Fix:** Dropped links keep their positions, so each shard reports how far the old ones are spread. It takes the median of seven
  parts, so that the hole of an earlier flood does not hide the next.
- **Test:** `MatchCounterTest` and `MinimumAgeTest.aStreamThatARegularCutThinsAfterAWeekIsNoFlood`.
