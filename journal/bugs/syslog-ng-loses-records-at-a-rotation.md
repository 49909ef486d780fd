# The documented syslog-ng configuration lost records at each rotation by `copytruncate`

**Found by:** an independent test of the senders.

**How it showed:** 220 to 350 of 3,440 records were never saved over four rotations, though each was in the copy.

**Cause:** syslog-ng looks at its file once a second, and never reads the copy. The page did not say how to rotate.

**Fix:** The page gives a rotation by renaming, with which nothing is lost, and says why not to use `copytruncate`.
No setting of syslog-ng makes that safe: looking more often only narrows the gap, and reading the copies as well
stores every record twice. `send --follow` does read the copy from the right place.

**Test:** None for syslog-ng, as only the documents changed. For `send --follow`,
`LogReaderTest.emptiedLogThatHasGrownPastItsOldLengthIsReadFromItsCopyAndItsStart`.
