# Copies of a segment that were damaged in different places could not mend each other

**Found by** reading the code of repairs.

**How it showed.** With one flipped bit in each copy of a segment, all its links were missing for good, though each was sound on two disks. A cluster of one lost a whole segment to a flipped bit in its footer.
A segment with a bad sector stopped its node whenever it was read.

**Cause.** A damaged file was given up whole, and never read again. A failed read was taken for a failure of the node.

**Fix.** When no other replica can fill a gap, a replica takes what is sound from its own damaged file (`DamagedSegment`), and applies all cuts to it again. The others then fetch that, and go on with their own files.
A segment that cannot be read counts as damaged, as does a journal or a file of the forest or the index. That is safe even if the failure passes: a segment is kept and read again, and the others can be made again. Links beyond the snapshot are never taken from a damaged file, whose name then says where they begin.
Copies that are damaged in the same block of 16 KB still cannot mend each other, nor is anything read behind damage if the index is damaged too.

**Test.** `DiscardedReplicaTest.twoCopiesThatAreDamagedInDifferentPlacesMendEachOther` and the four cases after it, and `BadSectorTest`.
