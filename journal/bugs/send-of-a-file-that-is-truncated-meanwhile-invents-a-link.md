# `send` of a file that was truncated meanwhile saved half a name and exited with 0

**Found by:** an independent test of the sources and senders.

**How it showed:** Under `copytruncate`, most of 300,000 rows were not saved, and one link had a cut name.

**Cause:** Any end of a regular file passed for its true end.

**Fix:** Each read checks that the last 4 KiB of the one before are still in their place. The size alone would miss a file that has grown again. The command exits with 2 and names the last line sent.

**Test:** `InputTest.aFileThatIsTruncatedWhileItIsReadFailsEvenIfItGrowsAgain`.

**Cost:** One more read of 4 KiB for each 64 KiB.
