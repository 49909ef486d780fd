# A folder that was copied during a cut hid neighbours that the cut spared

**Found by** an independent test of storage.

**How it showed.** A copy took `late-pairs` before a cut, and `pairs` after it. When the node came back on that copy, exact lists of neighbours lacked 10 of 30 spared domains.

**Cause.** A late file counts the links before the earliest time of its main file, but the two were matched by span alone. The new main file began later, so some links were in neither.

**Fix.** The serial of a late file is a fingerprint of its main file. One that does not match is deleted when the replica opens. [The decision](../mixed-folders.md) covers the other files.

**Test.** `PairCounterTest.aLateFileCountsOnlyBesideTheMainFileThatItWasMadeFor` and `MixedFolderTest`.

**Cost.** After the upgrade, each replica counts its late links once more. Until then `neighbors` reads those links.
