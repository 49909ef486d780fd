# After a history with gaps, aging saw no flood and deleted that history

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

**Found by:** independent tests of [the fix for outages](aging-stops-after-a-lifted-hold-or-an-outage.md).

**How it showed:** Ten weekly runs of 1,000 links were followed by 50,000 in five days. Aging left none of the history. The same happened after two runs, and after one import and a pause.

**Cause:** That fix left out every gap of over two days. So ten weeks covered ten hours, and no longer period was compared.

**Fix:** Gaps count again. Counting only those that recur mended the first case alone, and still stopped aging after a hold on two separate days was lifted.

**Test:** `MinimumAgeTest.aHistoryThatCameInWeeklyRunsHidesNoFlood` and `oneImportAndAPauseHideNoFlood`. `PoliciesIT` has a gap of decades, so the flood that its warning names is now 250 links, and not 429.

**Cost:** After a long gap, aging can again take a steady stream for a flood. [That is mended now](aging-stops-after-a-lifted-hold-or-an-outage.md).
