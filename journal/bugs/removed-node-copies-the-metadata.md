# A removed node that still ran went on copying the metadata

**Found by:** a review of the fix for [a removed node that served tokens](removed-node-still-serves-tokens-and-audit.md).

**How it showed:** Its disk got later predicates of jobs and holds, and the hashes of later tokens. It served none of them.

**Cause:** The controller sent news in reply to every heartbeat, and the node needed them to check tokens for its status.

**Fix:** The version that tells a node of its removal is its last. Its heartbeats say so, and it asks no peer for more. It trusts no token by that
copy, but asks the controller about each secret. A node that was away at its removal still got one version, the newest, [until a later fix](node-that-missed-its-removal-gets-later-secrets.md).
This protects a machine that was forgotten. Whoever holds its key can pose as any node, so SECURITY.md still says to replace the certificates.

**Test:** `LockoutIT.aRemovedNodeCopiesNoLaterTokenButJudgesThemAll`. It replaces a case of `ActiveControllerTest` that was expected to fail.

**Cost:** A new field in the heartbeat (protocol 7). A removed node answers 503 for its status if it cannot reach the controller.
