# Two listings of one hub at one watermark got only empty pages

**Found by:** an independent review of the fixes.

**How it showed:** On a quiet cluster, two clients at different pages of one hub's neighbours never got rows, if a count took more than one request.

**Cause:** A replica kept one count for each entity and watermark, so each request threw away the other listing's.

**Fix:** A count is also known by the name at which it begins, and a request takes any count that serves it.

**Test:** `TightBudgetTest.twoListingsOfOneHubAtOneWatermarkBothGetRows`.
