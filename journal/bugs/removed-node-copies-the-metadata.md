# A removed node that still runs goes on copying the metadata (open)

**Found by:** a review of the fix for [a removed node that served tokens](removed-node-still-serves-tokens-and-audit.md).

**How it showed:** Its disk gets later predicates of jobs and holds, and the hashes of later tokens. It serves none of them, and no member relays requests through it.

**Cause:** The controller answers every node's heartbeat. A removed node needs that to learn of its removal, and to check tokens for its status, which tells the operator to stop it.

**Fix:** None. Refusing it would not keep out whoever holds the machine, since a node's certificate names no id. SECURITY.md says to replace the certificates.

**Test:** `ActiveControllerTest.aRemovedNodeIsNotSentLaterMetadata`, which is expected to fail.
