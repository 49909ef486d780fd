# `send --follow` lost, or doubled, lines that reached a rotated file late

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to the senders.

**How it showed:** A second writer wrote to the old file 2 s after the new one was begun. Its lines were lost in
silence, and a short file was later sent whole again.

**Cause:** The file was closed after one quiet second, and was then known only by a beginning that had since grown.

**Fix:** Each file has its own cursor, with its own header, and each stored state has the places of all. Rotated files
stay open and take turns with the current one, and a restart finds them again by inode or content. A file is left as
soon as it ends in a whole line, so a writer that never reopens no longer holds up the new file. A copy is not kept open, as no writer has it. A first fix only waited
three seconds and then warned.

**Test:** `RotatedFilesTest.lateLinesAreSentOnceThroughRestartsAndFurtherRotations`, and the four after it.

**Cost:** The state file has new fields, and older ones are still read. Up to 32 rotated files stay open. A writer that
is silent while 32 other files grow is given up on: some bound is needed, and nothing shows who has a file open.
