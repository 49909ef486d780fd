# Aging deleted history for a flood that was backdated, huge, or short after a long history

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** independent reviews of [the rule for floods](flood-past-the-minimum-age-costs-the-history.md)
- **How it showed:** Beside 25 days of history, a flood ten times as large and dated over those days cost half of them, and one 200 times as large cost all. After a year, a flood of 23% of the links passed.
- **Cause:** Periods were compared only by the dates that senders choose. A history of under 1% was too small for the sample, and no period was shorter than a twentieth of the history.
- **Fix:** `FloodEstimator` also goes through the links by arrival, and counts those that are dated back into the time in which the earlier ones arrived. Each shard adds the last link of each day to its sample, so a small history is seen by its days. The shortest period is a day at most. Young links that are a backlog count by their time, so that logs which are shipped weekly are no flood.
- **Test:** Three cases of `MinimumAgeTest`, of which two were expected to fail. `AgingShapesTest` draws 16 shapes of traffic from a seed. Each must be aged three times in a row, and not at all after any of five kinds of flood. `-Daging.seeds=30` tries more.
- **Cost:** Aging's count has up to 800 more links for each shard.
- **Rejected on paper:** A bound on the harm, in place of a rule for floods: a cut must leave about `keep` of the time that the store covers. It fails both ways. A flood on the third of twenty days costs those three days and keeps the bound, and an outage breaks it. Counting only days with links mends the outage, and lets a flood push out weekly runs.
- **Partly fixed later:** [A flood that is dated like an imported history](flood-backdated-over-an-import.md).
- **Fixed later:** [A small history between the slices of a sample](aging-misses-a-history-between-its-slices.md).
