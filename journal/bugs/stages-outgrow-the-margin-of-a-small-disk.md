# The stages in the ring can outgrow the margin of a small disk

**Found by** a review of the fixes for full disks, by arithmetic.

**How it showed.** A disk's margin is at most a tenth of it. A stage of the default size writes up to 186 MiB of journal and export, which nothing counts ahead, and a node hosts up to four.

**Cause.** The size of a stage followed from the memory alone, and the guide left it to the operator to lower `forest-memory`.

**Fix.** A node limits a stage's memory to a 120th of its disk, or of `disk-limit`, and to no less than 1 MiB. Merges need no more: wide ones take turns, within the reserve for a cut.

**Test.** `DataFolderTest.theMarginOfASmallDiskHoldsTheStagesOfItsNode`, which was expected to fail.

**Cost.** Smaller stages take more bytes for each entity. A stage that was larger before the restart keeps its size.
