# A hunter's tag steers aging onto other links (open)

**Found by:** an independent test of the limits on hunters' tags.

**How it showed:** A hunter gave a hold's tag to the older half of a sender's links. Aging then deleted the newer half, which was beyond the retention too.

**Cause:** Aging trims a sender to its cap, and spared links count towards that cap.

**Why it is open:** No fix was tried. Refusing such tags would keep hunters from protecting evidence. Leaving spared links out of the cap changes how much room aging frees.

**Test:** `AgingPlannerTest.aTagOnOldLinksDoesNotCostTheirSenderItsNewest`, which is expected to fail.
