# A removed policy deleted links when the paused controller woke

- **Found by:** an independent test of deletion
- **How it showed:** The active controller was paused, and the policy was removed through another node. On waking, the old leader
  ordered the policy's cut, and the new leader accepted it.
- **Cause:** The old leader decided from its cached metadata, and [nothing checked the policy at the
  commit](replaced-aging-policy-still-cuts.md).
- **Fix:** The same.
- **Test:** `PolicyUpdaterTest.aPolicyThatWasReplacedOrRemovedOrdersNothing`.
