# Each start reads the whole history, and the heap grows between snapshots

**Found by** the project's own soak test.

**How it showed.** The live heap grew by 2 to 3 MB in half an hour, and no run had shown it level off.

**Cause.** Ratis keeps about 350 bytes for each entry of a log until a snapshot trims it. In histograms of 25 minutes of tiny batches, those records went from 10,000 to 82,000 on one node, and they and the cached entries were what grew.
With a cut every ten seconds, which trims the logs, they stayed under 7,000, and the heap showed no trend. A shard takes a snapshot after 65,000 entries at most, which bounds them, but the first run ended before one was due.
The history is read at each start because a job's key is only in its file, and that read also verifies it.

**Fix.** The heap's growth is no leak. One real log took 400,000 entries of 200 bytes with a shard's settings, which is over six hours of tiny batches, and had no cut.
It never held over 77,000 entries. The live heap rose from 21 to 40 MB in the first 60,000, and then stayed between 33 and 44 MB.

The keys of every 16 full files are now also in one small file (`ArchiveIndex`). A start reads those, about 9 bytes for a job of a kilobyte, and at most 16 other files, about 2 MB.
Reading the history in the background was the alternative, but the first order after each start would have waited for all of it, to learn that its id is new.
The cost is that a start no longer verifies the older files. A read, the scrub and `check` still do.

**Test.** `ArchiveLogTest.openingALongLogDoesNotReadAllOfIt`. `LongLogTest` checks that tiny entries trim a log too.
