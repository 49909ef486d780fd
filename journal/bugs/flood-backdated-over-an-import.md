# A flood that was backdated over an import made aging delete half of that import (partly open)

**Superseded** by [aging by sender](../aging-by-sender.md), which names the present tests.

- **Found by:** a review of [the rule for backdated floods](aging-misses-backdated-huge-and-short-floods.md)
- **How it showed:** 25 days of history were imported. A day later, ten times as many links came with the same dates. Aging dropped the older half of both.
- **Cause:** A link counted as backdated only if it was dated into the time in which earlier links had *arrived*. An import arrives at once.
- **Fix:** It also counts if it is dated on a day of links that had arrived a day or more before the flood began.
- **Test:** `MinimumAgeTest.norDoesOneThatIsBackdatedOverAnImport`, which was expected to fail. It has not been shown on real processes, where it takes a day.
- **Cost:** Such a flood has the same times, arrivals and positions as the import of more sensors, so no rule can spare the one and age the other. Aging now refuses both while they are over three fifths of all links, because an operator can undo a refusal.
- **Still open:** A flood within a day of the import (`norDoesOneThatComesOnTheDayOfThatImport`, expected to fail). Without that day, the rule would stop aging after any large import that is unsorted or has several files. Also, only the days that the sample has count, so a small import is missed (`norDoesOneThatDwarfsThatImport`, expected to fail). Adding each day's last link was tried and does not help, since that is the flood's. Shards would have to report each day's first link too.
