# A revoked secret came back when a rotation gave it to a token

**Found by:** an independent test of access control.

**How it showed:** `PUT /v1/tokens/NAME` with `previous_sha256` and a revoked hash got 200, and the revoked secret
worked as an admin's.

**Cause:** `AccessTokens` consulted its revoked hashes only for a new name. The setting `admin-token-sha256` did not
consult them either, and forgot to revoke the secret that it replaced.

**Fix:** A rotation to a revoked hash gets 409. A revoked hash in the setting is noted as offered, and changes no token.
The secret that the setting replaces counts as revoked.

**Test:** `AccessTokensTest.aRevokedSecretComesBackNeitherByARotationNorByTheSettings`.
