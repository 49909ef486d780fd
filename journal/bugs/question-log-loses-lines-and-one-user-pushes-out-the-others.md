# The question log lost lines, and one user could push out those of the others

**Found by:** a review of the documented limits.

**How it showed:** A hundred long questions removed another user's line. With a full disk, or just before a crash, questions were answered and left no line.

**Cause:** All users shared one series of files, of which the oldest was deleted. The answer did not wait for its line.

**Fix:** Each file has one user's lines, and the user with the most bytes loses a file first. An answer is sent only after its line is synced, and is otherwise a 503. Copying the others' lines forward was the alternative, but a collector would have read them twice.

**Test:** `QuestionLogTest.aFloodOfQuestionsLeavesAnotherUsersLine` and `HuntersIT.noQuestionIsAnsweredWithoutItsLine`.

**Faults in the first fix:** An independent test found that a damaged old file kept the node from starting, and that a node whose log hung stayed ready. Both are mended.

**Cost:** Where the log is on, each answer waits up to 5 ms and one sync for each user who is asking.
