# Replacing a watch dropped its webhook's Authorization header

**Found by:** an independent test of the console and the commands.

**How it showed:** By reading: the console has no field for the header, so a replaced watch posted without one. So did `watch add` without its variable.

**Cause:** A missing header meant "none", though no analyst can read the old one.

**Fix:** The header stays while the URL does, as the signing secret does. Another URL never gets it. Review showed that a watch given to another owner still posted with it, so a change of owner now drops it.

**Test:** `WatchCoordinatorTest`.
