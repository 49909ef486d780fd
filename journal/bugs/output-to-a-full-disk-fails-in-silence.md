# A command whose output went to a full disk exited with 130, and said nothing

**Found by:** an independent test of the senders.

**How it showed:** `token create > FILE` lost its secret without a message.

**Cause:** Every failed write was taken for a reader that had gone, as after `| head`.

**Fix:** Any other failure is reported on standard error. `token create` and `token rotate` print the secret before the
cluster gets its hash, so they change nothing if it cannot be written.

**Test:** `StandardOutputTest` and `TokenCommandTest`.

**Cost:** If the cluster then refuses the change, a secret has been printed that does not work. The exit code says so.
