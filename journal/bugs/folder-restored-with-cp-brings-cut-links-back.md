# A folder that was restored with `cp` brought a cut's links back

**Found by** an independent test of storage.

**How it showed.** One node of three got a copy from before a cut back with `cp -a copy/. data/`. Fresh listings then had 140 of the 600 dropped links, while the cluster was healthy.

**Cause.** The purge had replaced a side file under its old name, so `cp` put the older one back. The newer file `purged` stayed, and the inode that betrays a copy did not change.

**Fix.** A new side file gets a new serial, and [the record of a purge lists its files](../mixed-folders.md). A replica that opens with an older segment or snapshot purges all jobs again.

**Test.** `MixedFolderTest`. `SideFileTest` now follows the main file by its inode, since its name changes.

**Cost.** Replacing a side file takes one rename and two more syncs of the folder. `rsync` copies a renamed main file again, and a copy of a running node may miss it, which leaves a gap to fetch.
