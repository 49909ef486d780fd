# `send` left out the last row of a finished temporary file

**Found by:** an independent test of the fix for files that are still being written.

**How it showed:** A deleted file without a final line end was passed as `/dev/stdin`. The command saved all but its last row, and exited with 2 and a message that explained nothing.

**Cause:** The search for a writer resolved the file's name, which was gone.

**Fix:** A deleted file counts as finished.

**Test:** `OpenFilesTest`.

**What remains:** A last line without a line end is still refused while its writer has the file open under its name, since it may be half of a name.
