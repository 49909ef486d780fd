# One node's untrusted certificate failed Python's requests

**Found by:** an independent test of the senders.

**How it showed:** With one healthy node and one of another authority, half of all sends raised
`SSLCertVerificationError`.

**Cause:** The client raised at the first such node, and never avoided it.

**Fix:** Such a node counts as silent. As in Java, the error is raised at once only if no node is trusted and none
has ever replied.

**Test:** `test_https_trusts_the_given_authority_and_no_stranger`.
