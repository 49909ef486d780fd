# A flood that had outlasted the minimum age made aging delete the history before it

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** the review of [the first fix for floods](flood-makes-aging-delete-all-real-history.md)
- **How it showed:** With 125 real links and a flood of 1,200 that was eight days old, aging dropped all real links. With a minimum age of 0, any flood did that.
- **Cause:** Only links under the minimum age could count as a flood.
- **Fix:** Aging's count also draws a sample of all stored links. `FloodEstimator` compares each period with the busiest earlier period of the same length, so
  nights, weekends and outages make no flood. What is beyond one and a half times that is a flood. The excess must show in the links that are stored, and in
  those that arrived, which `ArrivalSampler` reads from the gaps between positions. While a flood is over a fifth of all links, aging deletes nothing.
- **Test:** `MinimumAgeTest.aFloodThatIsPastTheMinimumAgeCostsNoneOfTheHistoryEither`, and its neighbours for what is no flood. `aCutSparesLinksThatAreRecentByEitherTime`
  has more history, since by this rule its 400 young links beside 100 old ones were a flood. `PoliciesIT` expects the warning's new words and count.
- **Cost:** If real traffic about triples, aging waits until an operator has cut the links before that. Its count has larger replies.
- **Later:** [Backdated and huge floods](aging-misses-backdated-huge-and-short-floods.md) are recognized too.
