# Watches had no share of the memory budget

**Found by:** an independent test of the limits on memory.

**How it showed:** Watches within all their limits could take about 250 MiB of a heap of 421, by an estimate from their structures.

**Cause:** The limits counted names and their text, and neither the copies and tables made of them nor the size of the node.

**Fix:** Watches and alerts get a third of the heap. `WatchMemory` estimates each watch, a full alert log is set aside, and a watch that does not fit is refused before its upload. A change that needs no more than before always passes.

**Test:** `WatchRoomTest`.

**Cost:** Some combinations of the limits now need larger nodes.

**What remains:** The leader goes by its own memory, so a smaller member has less slack. At first, [the shares added up to more than the heap](shares-add-up-to-more-than-the-heap.md).
