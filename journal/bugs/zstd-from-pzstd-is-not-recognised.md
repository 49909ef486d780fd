# zstd that begins with a skippable frame was not recognised

**Found by:** an independent test of the senders.

**How it showed:** A node refused what `pzstd` wrote, and `send` left such files out of a folder.

**Cause:** Both knew only the magic number of a frame of data.

**Fix:** Both use `DecompressedBody.isZstd`, which knows skippable frames too.

**Test:** `NoWrongLinksTest.zstdMayBeginWithASkippableFrame`.
