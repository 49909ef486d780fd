# A hunter's tag steered aging onto other links

**Found by:** an independent test of the limits on hunters' tags.

**How it showed:** A hunter gave a hold's tag to the older half of a sender's links. Aging then deleted the newer half, which was beyond the retention too.

**Cause:** Aging trimmed a sender to its cap, and took a newer link for each one that was spared.

**Fix:** The cut reaches only as far into a sender's links as it would if none were spared.

**Test:** `AgingPlannerTest.aTagOnOldLinksDoesNotCostTheirSenderItsNewest`.

**Cost:** Under large holds, aging frees less, or refuses and says so.
