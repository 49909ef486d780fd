# After a history that came in weekly runs, aging saw no flood and deleted that history

**Found by:** an independent test of [the fix for outages](aging-stops-after-a-lifted-hold-or-an-outage.md).

**How it showed:** Ten weekly runs of 1,000 links were followed by 50,000 in five days. Aging left none of the history.

**Cause:** That fix left out every gap of over two days. So ten weeks covered ten hours, and no longer period was compared.

**Fix:** Only the longest gap is an outage. If another is over two days long too, it counts as much as that one.

**Test:** `MinimumAgeTest.aHistoryThatCameInWeeklyRunsHidesNoFlood`.

**Cost:** After two long outages, aging can again take a steady stream for a flood. It then warns, and waits for a cut by hand.
