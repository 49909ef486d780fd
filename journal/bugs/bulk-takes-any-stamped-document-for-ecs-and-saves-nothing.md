# A document with `@timestamp` and a line in `message` got 201 and gave no link

**Found by:** an independent test of the sources and senders.

**How it showed:** Lines of CEF, flow logs and Okta were all acknowledged and dropped.

**Cause:** Only Filebeat's wrapper was opened, and `@timestamp` alone meant ECS.

**Fix:** `ShipperWrapper` opens any shipper's. What no format recognises is unreadable. See [Records and wrappers](../records-and-wrappers.md).

**Test:** `AgentEventsTest`.

**Cost:** Plain syslog lines now get 400 in place of 201.
