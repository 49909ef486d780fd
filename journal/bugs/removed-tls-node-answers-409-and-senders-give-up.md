# A removed node gave senders a final 409

**Found by:** an independent test of the operator's tools.

**How it showed:** With TLS, a node that still ran after its removal refused every batch with 409. `send --follow` ended, and rsyslog lost 193 of 1,124 lines.

**Cause:** The other nodes refused its revoked certificate with a conflict, so that its heartbeat would stop it. It passed that refusal on to its clients.

**Fix:** Only the requests that a node makes about itself get the conflict. All others get 503.

**Test:** `PeerTrustTest.aRevokedCertificateOnlyLearnsOfItsRemovalAndIsAskedNothing`.
