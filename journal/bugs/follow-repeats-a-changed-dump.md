# `send --follow` sends a rotated dump again if it is edited, or lacks a late line (open)

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fixes to `send --follow`.

**How it showed:** A log's files began with the same 4 KiB. A second writer added one line to a rotation before gzip and one after, and the command was restarted. It sent 201 of 602 lines twice, and said nothing.
`sed -i` on a rotation did the same. With an ordinary log, the late line led to a warning that a file was not sent, though it had been.

**Cause:** Since the [fix for missed dumps](follow-skips-a-missed-dump.md), a file is sent if it ends otherwise than all known files that begin like it. So does an edited copy, or one that is shorter than what was read of its original.

**Still open:** An edited dump can have the very bytes of a new one. A shorter file could be reported and not sent whenever a longer one is gone, but so would every shorter dump that was really missed.
That has not been tried. The fix for missed dumps stays, because they were lost in silence, and a repeat changes no group.

**Test:** `AlikeFilesTest.dumpThatWasEditedIsNotSentAgain` and `dumpThatWasCompressedBeforeItsLastLineIsNotSentAgain` are expected to fail.
