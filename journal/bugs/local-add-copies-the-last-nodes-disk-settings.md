# `local add` gives the new node the last one's `trust-disk` and data folder

**Found by** an independent reading of the operator's tools.

**How it showed.** With an absolute `data`, the new node ended at once, because the folder was in use. With `trust-disk`, it would have voted from an old disk that nobody had vouched for.

**Cause.** The new node's settings were a copy of the last node's, with only the id and the members changed.

**Fix.** Both settings go back to their defaults.

**Test.** `LocalCommandIT.anAddedNodeHasAFolderOfItsOwnAndNobodyVouchesForIt`.
