# A token expired by a time that was in doubt

**Found by:** an independent reading of the controller.

**How it showed:** During a jump ahead, a token that ends within the jump got 401, which senders take as final.

**Cause:** The check did not ask whether the time was agreed.

**Fix:** It gets 503 while the time is not agreed.

**Test:** `TokenServiceTest`.
