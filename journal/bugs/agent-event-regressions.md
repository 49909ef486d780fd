# Stricter reading of agents' events dropped some that 0.3.0 saved

**Found by:** an independent test of the fixes to records and mappings, before their release.

**How it showed:** Events were lost for Splunk's index, half an emoji, an odd `time`, or for being an array. `time` 0 dated a link 1970.

**Cause:** The new rules let the envelope overrule a good record.

**Fix:** The index only names a format that the event does not show. A bad or early `time` is ignored, half a character is escaped, and arrays are recognised. Packetbeat and Auditbeat may name a pipeline, and a shipper's stamp is no foreign field of a link. Other pipelines and foreign fields are still refused on purpose.

**Test:** `AgentEventsTest.anOddEnvelopeCostsNoRecord`.

**Cost:** None.
