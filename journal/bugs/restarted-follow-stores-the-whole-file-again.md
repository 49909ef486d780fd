# `send --follow` kept no place, so each restart stored the whole file again

**Found by:** the project's own record.

**How it showed:** After a restart, 110 lines had given 209 links, and one that had been cut was back.

**Cause:** Every run began at byte 0, under a new producer.

**Fix:** Before each batch leaves, it is stored with its sequence and the place after it (`FollowState`), by write,
sync and rename. The next run sends that batch again, which the cluster knows for a retry, and finds the place by a
fingerprint of the content, also in a file that has been rotated and compressed meanwhile.

**Test:** `FollowerTest` and `LogReaderTest.restartReadsWhatWasRotatedAndCompressedMeanwhileAndNothingOlder`.

**Cost:** `--follow` needs a writable file for its place, and has one batch of 1 MiB under way instead of 16 MiB.
