# Nodes that all return at new addresses never find each other

**Found by** an independent test of the fixes.

**How it showed.** Three nodes were stopped, given new addresses in every `members`, and started. No controller was elected, and the status pointed to `trust-disk`, which is no remedy.

**Cause.** The stored addresses override the settings, and a node learned a new one only from a call that arrived. So nobody could make the first call.

**Fix.** A node that has itself moved, and has no controller, probes each member whose address in the settings differs. If the stored address is silent it tries that of the settings,
and keeps it only if it answers. A node that has not moved does not do this: the others can call it, and its settings may be stale. The status names the remedy.

**Test.** `PeerAddressesTest.aNodeThatHasMovedTooKeepsTheAddressFromItsSettingsOnlyIfThatAnswers`.
