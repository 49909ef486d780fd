# A bad sector in a log's small file stopped every start

**Found by:** an independent test of storage, on real processes.

**How it showed:** A node stopped at each start if reads of a log's list of members, or of its mark, failed. Its log named no file. Once, a running node stopped there after a few seconds of failed reads.

**Cause:** Two looks at the folder came before the step that takes a failed read for damage.

**Fix:** Those files are read first, under the same rule: the log is set aside only if the group has a leader without it. A log that has been open stays closed for up to a minute instead, since that failure is likelier to pass.
An unreadable `identity` still stops the start, because nothing else says whose folder it is. The refusal now says what to do.

**Test:** `UnreadableLogTest.soItIsIfItsListOfMembersCannotBeRead` and `RaftReplicaHandleTest.aLogThatWasOpenStaysClosedWhileReadsFail`.
