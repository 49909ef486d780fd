# Changes to a watch held off a cut for as long as they went on

**Found by:** an independent test of watches.

**How it showed:** A hunter renewed an expiry every second, and a cut stayed at `checking_watches`.

**Cause:** Any new revision of a watch without targets threw away the cut's search for the links that survive it.

**Fix:** The search follows its names into the new lists. Only names that have yet to be sought in the stored links start it again. Once a job has waited for 20 s, each user may add such names once more.

**Test:** `LinkWatchEvaluatorTest.changesThatAddNoNameDoNotHoldOffACut` and the two tests after it, and `WatchedViewsTest.eachUserDelaysAWaitingCutByOneMoreSearchAtMost`.

**Cost:** A user's further additions get 503 until the job takes effect. Accepting them without a search would lose their alerts for the links that the cut drops.
