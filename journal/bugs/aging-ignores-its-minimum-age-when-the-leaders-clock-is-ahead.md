# Aging deleted new links when the active controller's clock was ahead

- **Found by:** the project's own review, and shown by an independent test of deletion
- **How it showed:** With that clock eight days ahead, aging dropped 500 of 1,000 links that were 20 s old.
- **Cause:** The minimum age was measured by that clock alone.
- **Fix:** [The time comes from most members' clocks](wrong-clock-deletes-held-links.md).
- **Test:** `MinimumAgeTest`, whose node now has such a clock.
