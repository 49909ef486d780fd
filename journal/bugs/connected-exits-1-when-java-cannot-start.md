# `connected` exited with 1, "not connected", when its JVM could not start

**Found by:** an independent test of the clients.

**How it showed:** Under `ulimit -v`, a playbook got exit code 1 for two connected entities.

**Cause:** The JVM exits with 1 if it cannot start or dies of an error, and the launcher passed that on.

**Fix:** The launcher first tries whether a JVM starts and loads the jar, and exits with 70 if not, or if it fails itself. The first fix tried no jar, so a damaged one still gave 1. An error in the command gives 70 too. A JVM that passes the trial
and fails to start a moment later still gives 1.

**Test:** `PlainSentencesIT.aJvmThatCannotStartDoesNotSayNotConnected` and `aDamagedJarDoesNotSayNotConnected`.

**Cost:** One more start of a bare JVM for each question.
