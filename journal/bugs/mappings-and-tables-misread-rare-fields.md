# Mappings and tables misread some rarer fields

**Found by:** independent tests of the sources.

**How it showed:** `2026010109` in CSV was saved as a time in 2034. CEF's `CEST` was ignored, and `DROPALL` was not blocked. In `entra`, users without a name all became their application.
In `cloudtrail`, a service's address was linked to its users, four errors of refused calls gave links, and users of Identity Center gave none.

**Cause:** Each rule covered only the usual values.

**Fix:** Each has its rule now. [The leads](../leads-of-senders.md) lists them.

**Test:** `VendorLayoutsTest`.
