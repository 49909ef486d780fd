# `connected` exited with 1, "not connected", when its JVM could not start

**Found by:** an independent test of the clients.

**How it showed:** Under `ulimit -v`, a playbook got exit code 1 for two connected entities.

**Cause:** The JVM exits with 1 if it cannot start or dies of an error, and the launcher passed that on.

**Fix:** The launcher first tries whether a JVM starts, and exits with 70 if not. An error in the command gives 70 too. A JVM that passes the trial
and fails to start a moment later still gives 1.

**Test:** `PlainSentencesIT.aJvmThatCannotStartDoesNotSayNotConnected`.

**Cost:** One more start of a bare JVM for each question.
