# One watch with a long `follows` list killed the node that took it

**Found by** an independent test of limits.

**How it showed.** A hunter set a watch of 4.4 MB, in which 240,000 short names follow from one of 512 bytes. The node ran out of heap, and so did the next one that got the request.

**Cause.** Each pair repeats its origin. The pairs were made, and unpacked again into maps, before their size was checked. Memory was reserved by the size of the body alone.

**Fix.** The gateway works out their size first. It refuses more than a watch may have, and reserves the memory for packing them. `FollowedNames.addTo`, which the controller runs too, searches the packed pairs and no longer unpacks them.

**Test.** `ExpandingRequestsTest.thePairsOfAWatchAreWeighedBeforeTheyAreMade`.
