# One sensor's site stopped every cut

**Found by:** a review of the known limits.

**How it showed:** A sensor stated a new `site=`, or an outsider logged on with a new realm. If a hold then missed a name, every cut and aging got 409 until an admin changed that hold.

**Cause:** Refusing the cut was the only way in which the guard could protect the renamed links.

**Fix:** Cuts go on, and [spare the links that are in doubt](../holds-in-doubt.md). For a sensor's site, those are only that token's.

**Tests:** `HeldThroughRenamingsTest.aSensorsSitesPutOnlyItsOwnLinksInDoubtEvenBeyondTheirLimit`, and `FollowedNamesIT`.
