# A cut's copying held up the eras, and so stopped answers and ingest

- **Found by:** an independent test of overload, on eight nodes whose disks wrote 15 MB a second to each file. It fits the waits of 15 s on [the third hard day](../the-hard-day.md).
- **How it showed:** With no fault, a small cut beside 200,000 links a second left analysts without an answer for 13 and 17 s, and senders without an acknowledgement for up to 16 s.
- **Cause:** One thread wrote and copied the eras, copied the new base, merged runs, filled new nodes and scrubbed, in order of arrival. Each bulk step could wait for 4 MB to reach the disk, and an era needs dozens of turns. With three eras unretired, rounds stop.
- **Fix:** The bytes of every file but the newest eras' are now read, written and synced on a thread of their own (`directory.DirectoryDisk`). [The design notes](../eras-before-bulk.md) have the options and the figures.
  The head's log no longer omits a period in which it mostly waited, and `ringstream_era_wait_seconds_total` counts those waits. The controller logs a stored era that waits for the feed of changes.
- **Test:** `NamesInDirectoryTest.erasAreCopiedWhileMergesAndTheFillingOfANodeWaitForTheDisk` stops all bulk work, and retires 17 eras meanwhile. The test after it removes a partition amid such work.
