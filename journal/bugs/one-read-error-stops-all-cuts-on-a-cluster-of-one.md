# One failed read of a sound file made a cluster of one refuse every job

**Found by** an independent test of faults on a cluster of one.

**How it showed.** One open of a file in `history` failed, for lack of descriptors. Cuts, mutes and policies then got 503 until the node was restarted.

**Cause.** `ArchiveLog` ends before a file that it cannot read, and waits for a copy from another node. It never tried the file again.

**Fix.** It tries before each pull, once a second. So a file that cannot be read at a start now counts as damaged too, and no longer stops the node.

**Test.** `ArchiveLogTest.aFileThatCouldNotBeReadForAMomentNeedsNoOtherNode`.
