# A further sensor without a site joined strangers at a desk that has sites

**Found by:** an independent test of names.

**How it showed:** Two tokens without a site shared `host:10.0.0.5`, with only a warning.

**Cause:** Nobody had to state a site.

**Fix:** A sensor token that is created without a site, while one token has a site and another sensor has none, gets the site `?`. Its logs with private addresses get 503 until an admin states the site, or the request does. [Some cases remain](../realms-and-sites.md#what-remains).

**Test:** `SitesAndRealmsIT.aFurtherSensorOfADeskWithSitesWaitsUntilItsOwnIsStated`.
