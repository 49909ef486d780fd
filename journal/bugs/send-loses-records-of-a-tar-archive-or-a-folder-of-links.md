# `send` lost records of a tar archive, and all of a folder of symbolic links

**Found by:** an independent test of the senders.

**How it showed:** With `--format`, the first record of each file in a `.tar.gz` was skipped. A folder of symbolic links gave "Saved 0 links". Both exited with 0.

**Cause:** An archive was read as text, and links were passed over without a word.

**Fix:** An archive is refused with the advice to unpack it. Links in a folder are named as left out, so a folder of nothing else exits with 2.

**Test:** `UploaderTest.aTarArchiveIsRefusedEvenWithAFormat` and `aFolderOfSymbolicLinksIsNoSuccess`.
