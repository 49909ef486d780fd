# `send --follow` ended with code 2 if it started between a log's rename and its next file

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the senders.

**How it showed:** It said that it could not read the log. If the writer makes the next file, as under logrotate's `nocreate`, it did so until the next line was written.

**Cause:** The check for a mistyped name allowed for no rotation.

**Fix:** It waits three seconds for the file. After that it goes on if it has a state and a new rotation lies beside the log's name.
Otherwise it still ends, as the log's disk may not be mounted yet, and giving up the place would send the log twice.

**Test:** `MissedFilesTest.laterRunBeginsBetweenARotationAndTheNextFile` and `noRunBeginsWithoutTheLogOrANewRotation`.

**Cost:** A mistyped name is reported three seconds later.
