# `--expire-days` cut short a feed's own `valid_until`

**Found by:** an independent test of watches.

**How it showed:** One indicator gave a domain three more years, and another gave it no end. With `--expire-days 1` it expired after a day.

**Cause:** The two were merged to "never" before the default took the place of that.

**Fix:** The name gets the later of the default and its stated expiry. A name that is also given with `--name` counts as coming without one.

**Test:** `WatchOptionsTest.theDefaultExpiryShortensNoStatedOne`.

**Cost:** None.
