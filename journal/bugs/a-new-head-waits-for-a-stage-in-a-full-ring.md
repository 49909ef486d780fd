# The controller did not hear a head that took over between two watermarks

- **Found by:** seeds 900109 and 32900003 of the simulation, at `cfc5965c`. Five real nodes then showed it too, when their head was killed during a cut: they gave no fresh answer for 152 s. No release had the bug.
- **How it showed:** "No progress towards: every order has ended". The new head asked for a stage, and the controller refused for ever: a stage must retire before another opens. No link was lost, and no answer was wrong.
- **Cause:** The controller drops a head's report if it seems older than the last, since a poll that timed out can arrive late. One sign of that was a lower "last watermark reached". A head that takes over between two watermarks has reached none, and reports -1.
  So all its reports were dropped until it reached one. Meanwhile the controller freed no stage. If the backlog needed more eras than the ring had room for, the head never got there. In the two seeds the old heads had reported 220 and 218.
- **What else it cost:** For that time the controller took the head for silent. It counted the takeover as unfinished, so it moved no further role, and a cut's forest could not count as caught up.
- **Fix:** Only the number of links that were fed orders two reports, and no takeover lowers that. The watermark is the greatest that was ever reported (`HeadReportTracker`).
  That was not quite true at first: a head reported the end of a round when only a part of it had reached the builder, so its successor could begin before that point. The feed of changes showed this, and `e40fdd6f` ended it.
- **Removed:** a stopgap, which began a new ring epoch when a head had waited a minute for a stage.
- **Wrong guesses:** That no stage had retired. The ends of eras travel in another field of the same poll, so all had retired, and were only not freed. And that seed 32900003 was a second stop, caused by that day's change to the size of replies. The change had only given the seed another course.
- **Test:** `HeadReportTrackerTest.aHeadThatTookOverBetweenTwoWatermarksIsHeard`. With only this fix, both seeds pass at that commit.
