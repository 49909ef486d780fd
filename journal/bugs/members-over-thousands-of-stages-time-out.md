# Members, trees and paths of a group that spans thousands of stages may never be answered (open)

**Found by:** a review of answers.

**How it showed:** In a model: a page takes two requests for each stage that it crosses, one after another. At 1 ms a stage, 4,000 stages use up the deadline.
That takes billions of entities, so it has not been seen on real nodes.

**Cause:** Only a stage can say which earlier set one of its blocks stands for.

**Fix:** None yet. Ending a page when time runs out would do for members and trees, but every page except the last is promised to be full. A path has no such way out,
because its first link may lie in the oldest stage. The directory would have to give all stages of a label in one lookup, so that they can be read side by side.

**Test:** `ManyStagesTest`, which is expected to fail.
