# A cluster that was restored with `cp` skipped the next cut's purge

**Found by** an independent test of storage.

**How it showed.** All folders got copies from before a cut back with `cp -a copy/. data/`. The cluster started. A new cut was then done and purged, and dropped none of its 60 links.

**Cause.** Members that all had copies passed for a cluster that was moved. The controller gave out the lost job's number again, and the newer files that `cp` had left said that this job was purged.

**Fix.** A log that ends before [its progress name](../overwritten-folders.md) is known to have lost entries, and votes like an empty one. A cluster of one refuses to start. `trust-disk` overrides both, and can then still give this wrong answer.

**Test.** `LostDisksTest.aGroupWhoseFoldersWereAllOverwrittenWithOlderCopiesHasNotBeenMoved`.

**Cost.** Five nodes that all restart, of which one is lost and another was overwritten, wait for the operator, as they do with an empty disk.
