# A search for a mistyped network said that nothing matches

**Found by:** an independent test of the clients.

**How it showed:** `search 10.1.2.0/33` gave "0 names".

**Cause:** Text that was no valid network was taken for the beginning of a name.

**Fix:** An address with too many bits gets 422.

**Test:** `QuestionsOverHttpTest.aSearchForANetworkThatCannotExistIsRefused`.
