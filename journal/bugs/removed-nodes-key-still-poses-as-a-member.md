# A removed node's key could still pose as a member

**Found by:** a review of the documented limits.

**How it showed:** Whoever had the key of a removed machine could read all links, and change anything, until the authority was replaced.

**Cause:** A peer was trusted for any certificate of the authority, and none could be revoked.

**Fix:** The controller records the certificate with which each member answers, and revokes one that was replaced or has left with its node. Every node then refuses its requests, except those by which a removed node learns of its removal. Going by host names was the alternative, but nodes may share a host, and may move.

**Test:** `PeerTrustTest.aRevokedCertificateOnlyLearnsOfItsRemovalAndIsAskedNothing`, `NodeCertificatesTest` and `InitIT.aCertificateThatWasReplacedNoLongerMakesAMember`.

**What remains:** One member's key can speak for another member. That gives it nothing more, because every member may read all links and may become the controller. Without TLS a node listens on loopback only, unless the operator says otherwise.
