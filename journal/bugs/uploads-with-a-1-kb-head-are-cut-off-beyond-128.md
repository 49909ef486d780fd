# A node cut off all but 128 uploads whose heads had about 1 KB

**Found by:** an independent test of the fixes for access control. Version 0.2.0 did the same from about 2 KB.

**How it showed:** Of 400 uploads with a valid token and one long header, 272 were closed without a reply.

**Cause:** The limits on strangers' long heads and lines applied for as long as a body arrived, although the token was
known by then.

**Fix:** Once a request with a token is admitted, its head is charged to that token's memory, and leaves those limits.

**Test:** `OverloadOverHttpTest.aTokensLongHeadsAreChargedAndNotHungUpOn`. `manyLongHeadsCannotWaitForTheirBodies` asked
for the old behaviour, and now sends its heads without a token.
