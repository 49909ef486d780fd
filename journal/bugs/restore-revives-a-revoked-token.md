# A restore revived tokens that were revoked after its backup

**Found by:** the list of known limits.

**How it showed:** `restore --with-tokens` let a revoked secret in again, and named no token that it had brought back.

**Cause:** Nothing that outlives the cluster knew of the revocation.

**Fix:** The active controller's node keeps one file of revocations in each store with a finished backup. A restore leaves those tokens out, and names both kinds. If the file is damaged, no token comes back. Reading the newest backup instead would have missed the likeliest case: a token that is revoked in the hours before the cluster is lost.

Two related limits stay. Whoever can write to the store can plant a token, which needs `--with-tokens` and is now named. Whoever can read it has the webhooks' secrets, beside all links. A signature or encryption needs a key that outlives the cluster and is not in the store, so no default can provide one, and losing it would lose every backup.

**Test:** `AccessRestoreTest`, and `StoreRestoreIT.settingsComeBackAndDamageStopsARestoreUntilItIsResumed`.

**Cost:** One small write to each store after a revocation, which the revocation does not wait for.
