# `send --follow` missed files that were rotated into another folder while it was down

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** a review of the first fixes to `send --follow`.

**How it showed:** With logrotate's `olddir`, a restart warned only of the last file that had been read. If the log had
been empty at the stop, it said nothing.

**Cause:** Only the log's own folder was listed.

**Fix:** A file that is not beside the log is sought, by inode and content, in the folders directly below. The folder
where it turns up is stored, and its rotations count from then on. No search can cover every folder, so `--rotated`
names any other place. If the file is found nowhere, after a restart or a pause of the command, a warning gives the time
from which files must be sent by hand.

**Test:** `LogReaderTest.restartReadsWhatWasRotatedIntoAnotherFolderMeanwhile`, and in `RotatedFilesTest` the cases about folders.
