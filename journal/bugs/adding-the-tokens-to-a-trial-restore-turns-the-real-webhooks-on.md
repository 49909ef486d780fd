# Adding the tokens to a trial restore turned the real webhooks on

**Found by:** an independent test of backups.

**How it showed:** After `--without-webhooks`, the advised `--resume --with-tokens` gave the trial's watch its webhook, and an alert reached the real receiver.

**Cause:** Each run's options replaced the earlier ones.

**Fix:** The restore shows whether it left out the webhooks. With `--resume`, the command keeps that and says so, unless it is given `--with-webhooks`. A request over HTTP still states its own options.

**Test:** `RestoreIT.aPrefixThatIsSetMeanwhileCostsNoWebhookAndOneThatIsWithdrawnIsReported`.

**Cost:** Whoever used a plain `--resume` to turn the webhooks on must add `--with-webhooks`.
