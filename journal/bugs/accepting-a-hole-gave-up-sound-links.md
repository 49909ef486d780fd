# Accepting a hole gave up the sound rest of its segment

- **Found by:** an independent test of [the fix that offers such holes](no-gap-was-offered-for-unfetched-links.md). No release had the bug.
- **How it showed:** One bit flipped near the start of a segment in a cluster of one. The status offered a gap of 116,000 links, of which 112,000 had sound checksums. Accepting it erased them all.
- **Cause:** A damaged segment is one gap, which is mended from its start. At the first bad chunk the replica called all the rest lost.
- **Fix:** It reports only the links up to the next position from which its damaged or set-aside files can be read. The offer ends at the least such position of all replicas.
  Going by the index alone still gave up 64,000 links, since one block of 16 KB held that many. So a damaged frame is now also stepped over by its length, if the lengths lead exactly to the block's end.
- **Test:** `ReplicaMaintenanceTest.theSoundLinksBehindADamagedChunkAreNotCalledLost`.
