# Aging took a steady stream for a flood after a gap in the history, and missed a flood after a short history

- **Found by:** an independent test of [the rule for floods](flood-past-the-minimum-age-costs-the-history.md)
- **How it showed:** After an outage of ten days, or once a hold on one old day was lifted, aging warned of a flood and cut nothing. No release had that. And twelve days after a flood that had
  only three days before it, aging dropped those.
- **Cause:** The history's length included the gap, so long periods were compared with ones that were mostly empty. A short history was not compared with at all.
- **Fix:** The half about gaps is **open**. Leaving gaps out [hid floods](aging-misses-a-flood-after-a-weekly-history.md), and was undone. A gap that a cut made is also a gap in the positions, which may tell it apart. A short history is compared with too, but at ten times its rate, since it may be a weekend.
- **Test:** `MinimumAgeTest.aGapInTheHistoryMakesNoFlood`, which is expected to fail, and `aFloodAfterAShortHistoryStaysOneAsTimePasses`
