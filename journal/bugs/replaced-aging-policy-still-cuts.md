# A policy that had been replaced still ordered its cut

- **Found by:** an independent test of deletion
- **How it showed:** An admin added `except_tags` to an aging policy while it was counting. The old policy then ordered its cut,
  which dropped the tagged links.
- **Cause:** The runner read the policy, counted for seconds, and submitted. The controller checked that a cut's holds were
  current, but not its policy.
- **Fix:** A policy's cut carries the stored policy on which it was decided, and `PolicyUpdater` refuses it in the commit's round
  unless that still stands. Changing or removing a policy also cancels its cut, unless that has taken effect.
- **Test:** `PolicyUpdaterTest.aPolicyThatWasReplacedOrRemovedOrdersNothing` and `replacingOrRemovingAPolicyCancelsItsCut`.
