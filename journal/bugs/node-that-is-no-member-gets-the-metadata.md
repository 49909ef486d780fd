# A node that waits to be added already gets the metadata

**Fixed in 0.3.** Such a node gets what a removed node gets, and no archive. Asked for newer metadata, it declines, except that it tells a cluster of one that it has not grown (`PeerMetadata`).
That meets all three objections below. `FirstGrowthIT.aWaitingNodeGivesTheStatusButStoresNoSecret` searches its files.

**Found by:** a review of [the fix for removed nodes](removed-node-copies-the-metadata.md).

**How it showed:** By reading: a node that waits for `nodes add` gets the newest metadata, with the hashes of tokens, and the audit log. It needs the cluster's certificate for that, with which it could pose as any member.

**Cause:** It needs the metadata to find the controller, and is sent the whole.

**Fix:** None. [The fix for a removed node](node-that-missed-its-removal-gets-later-secrets.md) was rejected on paper for this case, because other nodes depend on a waiting node's answer when they ask it for metadata:

- If it passed on a copy without jobs, a member could adopt that, and read links that a cut has dropped.
- If it said that it has nothing newer, an older disk of a sole member would lose a witness, and could lead (`SoleMemberGuard`).
- If it declined, a cluster of one that lists it could wait after a restart until `trust-disk` is set.

Each is worse than this bug. A fix needs a new answer that proves a later version without carrying it.

**Test:** `ActiveControllerTest.aNodeThatWaitsToBeAddedIsNotSentTokens`, which is expected to fail.
