# A revoked token could still cut, or make an admin token, through a slow body

**Found by:** an independent test of access control.

**How it showed:** A request began before its token was revoked, and padded its body for 40 s. The cut then dropped
every link, and the new admin token worked for good.

**Cause:** The gateway checked the token once, on the request's head. Only ingest looked again, and by name, which let
in a retired secret. The controller took the author's name on trust, and an unknown name skipped the analysts' quota.

**Fix:** The gateway checks the secret again when the request has all arrived, on every route. Each change carries an
`Author`, with the secret's hash, and `AuthorCheck` refuses it in the round that would commit it, unless that token
still accepts that secret. So only the cluster's own policies place jobs without a token. The first admin token is now
committed before it may do more than read the status.

**Test:** `RevocationTest`, and `ActiveControllerTest.aChangeIsRefusedIfItsSecretWasRevokedEarlierInTheSameRound`.

**Cost:** The messages for changes have a new field. A node whose lease has run out asks the controller twice for one
request.
