# Aging took a steady stream for a flood after a gap in the history, and missed a flood after a short history

- **Found by:** an independent test of [the rule for floods](flood-past-the-minimum-age-costs-the-history.md)
- **How it showed:** After an outage of ten days, or once a hold on one old day was lifted, aging warned of a flood and cut nothing. No release had that. And twelve days after a flood that had
  only three days before it, aging dropped those.
- **Cause:** The history's length included the gap, so long periods were compared with ones that were mostly empty. A short history was not compared with at all.
- **Fix:** A period is no longer than the time that the history covers, in which gaps of over two days do not count. A short history is compared with too, but at ten times its rate, since it may be a weekend.
- **Test:** `MinimumAgeTest.aGapInTheHistoryMakesNoFlood` and `aFloodAfterAShortHistoryStaysOneAsTimePasses`
