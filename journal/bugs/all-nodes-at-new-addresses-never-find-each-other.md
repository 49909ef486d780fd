# Nodes that all return at new addresses never find each other (open)

**Found by:** an independent test of the fixes.

**How it showed:** Three nodes were stopped, given new addresses in every `members`, and started. No controller was elected, and the status pointed to `trust-disk`, which is no remedy.

**Cause:** The stored addresses override the settings, and a node learns a new one only from a call that arrives. So nobody can make the first call.

**Fix:** None yet. A node without a controller should also try the address that its own `members` gives.

**Test:** None yet.
