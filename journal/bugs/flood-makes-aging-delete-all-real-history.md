# A flood made aging delete all real history that was past the minimum age

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** the project's own review, and shown by an independent test of deletion
- **How it showed:** With 10,000 real links and a flood of 120,000, aging left under 10 real links and all of the flood.
- **Cause:** Aging aimed at a share of all links, and took it from those that were old enough.
- **Fix:** `AgingPlanner` compares the young links with the rate of the newer half of the old ones. What is beyond one and a half
  times that rate counts as a flood, and is left out of the aim. If it is over a fifth of all links, aging deletes nothing, and
  the status says why. Both numbers are judgements. With a minimum age of 0 no link is young, so there was no such protection.
  [A rule for floods of any age](flood-past-the-minimum-age-costs-the-history.md) has since replaced this one.
- **Test:** `MinimumAgeTest.aFloodCostsNoneOfTheHistory`. Two older tests expected the whole history to go in a flood.
  `aCutSparesLinksThatAreRecentByEitherTime` now has a denser history, and `PoliciesIT` expects the warning and then cuts the
  flood.
- **Cost:** If the real rate more than doubles within the minimum age, aging may wait too, and the disks refuse batches until an
  operator acts or those links are old enough.
