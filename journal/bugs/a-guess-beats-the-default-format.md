# A guess came before the default format, and its records got success without a link

**Found by:** an independent test of shippers.

**How it showed:** A VPN's logins gave no link under a token whose default format was their mapping, if they had a field `ts` or `message`, or `user.name` and a shipper's stamp.

**Cause:** Any object with `ts` was Zeek's, and any stamped one with a common field was ECS. Those formats then skipped it as another kind, which no agent is told.

**Fix:** [The stated format comes before a guess, and a guess never decides that a record has no link](../proof-of-no-link.md). Zeek's reader skips a record without a path only if it knows its log.

**Test:** `NoSilentDropsTest`.

**Cost:** An event that the first format does not understand is parsed twice. Below feature level 4 the guess is still tried first, so that no name changes before the finalize.
