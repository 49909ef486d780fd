# The wider CEF rules misread records that 0.3.0 read rightly

**Found by:** an independent test of the fixes to records and mappings, before their release.

**How it showed:** `CN=Ann Smith,OU=Users` was cut, `index.php/login` gave a domain, an odd `dtz` cost the record, `DropPacket` counted as allowed, and a line break cut an event.

**Cause:** Each rule was wider, or narrower, than its samples justified.

**Fix:** Only keys that begin with `ad.` may have commas. URLs without a scheme count only in logs known to have them. An unusable `dtz` is ignored, more forms of the verbs count, and an event with one CEF record is one line.

**Test:** `VendorLayoutsTest` and `AgentEventsTest`.

**Cost:** None.
