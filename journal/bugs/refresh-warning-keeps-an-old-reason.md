# A view's warning about its refresh kept an old reason

**Found by:** a review of the code.

**How it showed:** A refresh that failed for one reason and then for another went on showing the first.

**Cause:** Only the first reason was stored, to save commits.

**Fix:** A reason replaces the stored one unless they differ only in figures.

**Test:** `ViewJobsTest.aFailingRefreshShowsItsLatestReasonButNotEachNewFigure`.

**Cost:** None.
