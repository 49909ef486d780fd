# A saved batch was called unsaved after its token's site changed

**Found by:** an independent test of watches.

**How it showed:** A saved batch with `site=bergen` was sent again after its token got the site `oslo`. It got 403 and "Nothing was saved".

**Cause:** The site was checked before the body was hashed, so no earlier try could be looked for.

**Fix:** The parser checks it, as it does a token's other limits.

**Test:** `LookAlikeEntitiesTest.aSiteThatCannotApplyIsRefusedOrReported`.
