# After a power cut on the sensor, `send --follow` stored the whole log a second time

**Found by:** an independent test of the clients.

**How it showed:** On ext4, 50,110 lines gave 100,110 links.

**Cause:** The place was synced, and the log's last lines were not, as writers seldom sync. The log came back shorter
than the place, so it passed for a new file.

**Fix:** The command syncs the log itself before it takes lines from it. If somebody shortens or edits the log, no place
in it can be trusted, so it is still sent from its start, and the warning now says that lines count twice.

**Test:** `RotatedFilesTest.linesAreSyncedBeforeTheirPlaceCanBeStored` and `logThatWasShortenedIsSaidToCountTwice`.

**Cost:** One more sync on the sensor for each batch, of the log.
