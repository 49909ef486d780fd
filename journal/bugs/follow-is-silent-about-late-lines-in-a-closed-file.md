# `send --follow` lost or repeated lines when a writer came back to a file after 32 others

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** a review of the fix for late writers.

**How it showed:** The late lines were never sent, or the whole file was sent again if it was short. Nothing was said.

**Cause:** Only 32 rotated files stay open, and nothing was kept of where the others ended.

**Fix:** The state keeps the end of each closed file for as long as it lies in the folder. If one has grown, a warning at the next rotation says
from which byte it must be sent by hand. Keeping them all open would cost four reads of each, ten times a second.

**Test:** `RotatedFilesTest.linesThatComeLateToAFileThatWasClosedAreReportedOnce`.

**Cost:** About 170 bytes of state for each uncompressed rotation beyond 32. The new field is optional, so older states still load.
