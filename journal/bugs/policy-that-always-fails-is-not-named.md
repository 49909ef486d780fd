# A policy that failed at every try was not named in the status

**Found by:** an independent reading of the controller.

**How it showed:** Aging whose count always failed, as with a segment that no replica can read, ordered nothing and gave no warning.

**Cause:** A failure that may pass was only logged, however long it lasted.

**Fix:** After a minute of failures, the status names the policy and the last reason.

**Test:** `PolicyRunnerTest.aCountThatKeepsFailingIsWarnedOf`.
