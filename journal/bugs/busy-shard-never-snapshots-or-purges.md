# A shard that was kept busy with batches of one unlucky size never took a snapshot

- **Found by:** an independent test of deletion
- **How it showed:** With batches a little over 384 KiB and slow syncs, the log had 438 MiB a minute after a cut, which was not
  purged.
- **Cause:** Every entry ended at a batch's first fragment, and never at its small last one.
- **Fix:** That of [large batches](large-batches-keep-a-cut-from-being-purged.md).
- **Test:** The same. The first has batches of this size.
