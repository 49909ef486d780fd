# Aging took a steady stream for a flood, if a regular cut thinned the older links

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** an independent test of the fixes for deletion
- **How it showed:** Four fifths of the links were lookups, which a cut dropped after a week. Aging warned of a flood, and never cut.
- **Cause:** [The test for a flood](flood-makes-aging-delete-all-real-history.md) took the surviving old links for all that had arrived.
- **Fix:** [The new rule](flood-past-the-minimum-age-costs-the-history.md) counts the arrivals of both periods alike, by their positions, which no cut changes. An earlier
  try scaled only the old links, and was undone because it [let a flood delete the history](flood-after-a-cut-of-noise-makes-aging-delete-all-history.md).
- **Test:** `MinimumAgeTest.aStreamThatARegularCutThinsAfterAWeekIsNoFlood`, and `aFloodAfterACutOfNoiseCostsNoneOfTheHistory` for the opposite. The first now
  stores the lookups and cuts them, where it used to leave them out.
