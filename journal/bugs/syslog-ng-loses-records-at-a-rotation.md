# The documented syslog-ng configuration lost records at each rotation by `copytruncate`

**Found by:** an independent test of the senders.

**How it showed:** 220 to 350 of 3,440 records were never saved over four rotations, though each was in the copy.

**Cause:** syslog-ng looks at its file once a second, and never reads the copy. The page did not say how to rotate.

**Fix:** The page gives a rotation by renaming, with which nothing is lost, and says why not to use `copytruncate`.
`send --follow` does read the copy from the right place.

**What was tried,** with syslog-ng 3.38, 3,300 records and four rotations: as documented, 310 were lost. Looking every
10 ms, 40 were. With `wildcard-file` over the copies too, none was lost, but 2,290 were sent twice, as it knows a file by
its name and reads each copy from the start. So no setting makes `copytruncate` safe, and the bug is open.

**Test:** `SyslogNgIT.losesNothingWhenItsLogIsCopiedAndEmptied` is expected to fail. For `send --follow`,
`LogReaderTest.emptiedLogThatHasGrownPastItsOldLengthIsReadFromItsCopyAndItsStart`.
