# `cut` went by the clocks of the cluster, though its own machine could tell that they were wrong

**Superseded in part** by [confirming the time](../confirming-the-time.md).

- **Found by:** the project's own review
- **How it showed:** With every node five days ahead since its start, `cut --older-than 3d --yes` dropped new links.
- **Cause:** [No node can notice that](jump-of-the-only-clock-makes-a-cut-drop-young-links.md), and the command did not compare.
- **Fix:** Replies give the cluster's time. If that is over ten minutes from the machine's, and the cut or a hold uses `now`, the command orders nothing and says why.
- **Test:** `CutCommandTest`
- **Cost:** A machine whose own clock is wrong cannot order such cuts with the command.
- **Still open:** Policies have no second clock to ask. The libraries and the console do not compare.
