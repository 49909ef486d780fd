# A node that reached the controller only through a relay refused every change

**Found by:** a review of [the detours](../detours.md).

**How it showed:** With its link to the active controller broken, a node took links and answered questions, but gave 503 to all jobs and changes.

**Cause:** Changes were never relayed, because a paused relay could deliver one after a newer change.

**Fix:** Fencing tokens came later, and stop exactly that. So a change that has one may be relayed. The cluster's own changes have none, and still go straight.

**Test:** `BadNetworkIT.everyNodeDoesAllItsWorkThoughOneLinkStaysBroken` sets a hold through that node. The simulation now delays changes as it does all relayed requests.
