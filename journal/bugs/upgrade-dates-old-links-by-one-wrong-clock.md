# One wrong clock at the upgrade from 0.1 dated all old links, for good

- **Found by:** the review of the fixes for clocks, and shown by an independent test of deletion
- **How it showed:** The first active controller's clock was 40 days behind. Every link of 0.1 counted as received then, and a cut dropped them all in spite of a hold on the last 30 days.
- **Cause:** The controller stored the time of the upgrade in its first round, before it had heard any other clock.
- **Fix:** It stores the time of the members' vote. Until it has, it tells no node the time, so none serves.
- **Test:** `ActiveControllerTest.theUpgradeIsDatedByMostClocks`
