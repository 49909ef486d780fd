# One unreadable event cost a whole request to the collector

**Found by:** an independent test of shippers.

**How it showed:** An event of over 1 MiB, with a long key or with a byte that is not UTF-8 got 400, and none of the 100 others was saved.

**Cause:** Every fault of JSON refused the request.

**Fix:** An object whose end is known is one unreadable event. Only a body that cannot be split is refused.

**Test:** `VendorLayoutsTest.anEventBeyondTheLimitsOfJsonCostsTheCollectorNoOther`.
