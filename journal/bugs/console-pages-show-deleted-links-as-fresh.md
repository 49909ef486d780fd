# Open pages showed and exported deleted links as fresh

**Found by:** an independent test of the console.

**How it showed:** Five minutes after a cut, a path still said "Connected by 3 links". Searches, lists and the overview did the same, as did a mute. A canvas mixed two views that had had one name.

**Cause:** Only the canvas listened for a new generation, and nothing listened for a new view. The canvas also missed a cut that fell between its answers and its first status.

**Fix:** Every page of answers goes through `graph-version.js`, as [the decision](../console-versions.md) describes.

**Test:** The first five tests of `ConsoleFreshnessIT`.

**Cost:** Each page first reads the status, and a page in a view reads that view once a second. A node that cannot reach the controller exports nothing.
