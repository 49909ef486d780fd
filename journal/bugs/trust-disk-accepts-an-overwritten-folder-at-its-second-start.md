# `trust-disk = true` accepted an overwritten folder at its second start

**Found by** an independent test of the fixes to storage.

**How it showed.** An older copy was written over a node's folder. The operator started the node, got 503, and only then set `trust-disk = true`. The cluster went on without a confirmed hold and five acknowledged links.

**Cause.** The check looked only at the name `reached-N`, which the first start replaces. That start keeps its finding in the file `copied`, which the check did not read. Copying such a folder again also erased the finding.

**Fix.** The finding stands until the member has caught up, or the operator accepts the loss.

**Test.** `SyncMarkTest.anOverwrittenLogIsRememberedUntilItHasCaughtUp`.

**Cost.** Writing the right copy over such a folder does not clear the finding. The folder must be emptied first, as the node's log says.
