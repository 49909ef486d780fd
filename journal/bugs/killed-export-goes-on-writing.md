# A killed `export` went on writing

**Found by:** an independent test of the fixes.

**How it showed:** The command was ended by its process id and run again, and both JVMs wrote into one file. No release had this bug.

**Cause:** The first fix for [a JVM that cannot start](connected-exits-1-when-java-cannot-start.md) kept the launcher as Java's parent, in order to translate its exit code. Signals then ended only the launcher.

**Fix:** The launcher becomes Java again, after a trial start.

**Test:** `PlainSentencesIT.aQuestionBecomesItsJvmSoThatASignalEndsIt`.
