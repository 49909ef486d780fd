# Aging took a steady stream for a flood after a gap in the history, and missed a flood after a short history

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** an independent test of [the rule for floods](flood-past-the-minimum-age-costs-the-history.md)
- **How it showed:** After an outage of ten days, or once a hold on one old day was lifted, aging warned of a flood and cut nothing. No release had that. And twelve days after a flood that had
  only three days before it, aging dropped those.
- **Cause:** The history's length included the gap, so long periods were compared with ones that were mostly empty. A short history was not compared with at all.
- **Fix:** A short history is compared with too, but at ten times its rate, since it may be a weekend. Leaving all gaps out [hid floods](aging-misses-a-flood-after-a-weekly-history.md), and was undone. Now there are two rules.
  A gap that a cut left is also a gap in the positions, so the links that arrived in it count. Of the other gaps, the longest counts as long as the second longest, so an outage goes and a weekly rhythm stays.
  The rate that this gives is capped at that of the busiest day.
- **Test:** `MinimumAgeTest.aGapInTheHistoryMakesNoFlood` and the two after it, which were expected to fail, `norDoTwoRunsJustBeforeIt`, `aFloodAfterAShortHistoryStaysOneAsTimePasses`, and `AgingShapesTest`
- **Cost:** One batch, a pause, and then as much every day is a stream after an outage, and is aged.
- **Still open:** Two long outages look like a rhythm (`norDoTwoOutages`). A restore numbers the links anew, so what cuts had thinned looks like a lull (`norDoesARestoreOfAStreamThatARegularCutThins`). Both tests are expected to fail. The stored links are the same as before a real flood, so aging warns and waits.
  The same goes for `norDoesAStreamThatTriples`, `norDoesABacklogThatComesAfterNewerLinks` and, for a later import, `norIsOneOfTwiceTheSize`. The other way round, a slow flood looks like growth (`aSlowFloodCostsNoneOfTheHistory`). These are expected to fail too.
