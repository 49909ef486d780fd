# `connected` exited with 1, "not connected", when its JVM could not start

**Found by:** an independent test of the clients.

**How it showed:** Under `ulimit -v`, a playbook got exit code 1 for two connected entities.

**Cause:** The JVM exits with 1 if it cannot start or dies of an error, and the launcher passed that on.

**Fix:** For the questions and `check`, Java says "no" with 101. The launcher turns that into 1, and a plain 1 into 70.

**Test:** `PlainSentencesIT.aJvmThatCannotStartDoesNotSayNotConnected`.

**Cost:** The launcher stays as the parent of those commands, so a signal must go to their process group, as Ctrl-C does.
