# Members, trees and paths of a group that spans thousands of stages might never be answered

**Found by:** a review of answers.

**How it showed:** In a model: a page takes two requests for each stage that it crosses, one after another. At 1 ms a stage, 4,000 stages use up the deadline.
That takes billions of entities, so it has not been seen on real nodes.

**Cause:** Only a stage can say which earlier set one of its blocks stands for.

**Fix:** The directory gives all stages of a label in one lookup, and [they are read side by side](../many-stages.md). A large page that still runs out of time [ends early](full-page-of-members-always-times-out-and-stalls-the-ring.md).

**Test:** `ManyStagesTest`
