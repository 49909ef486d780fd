# syslog-ng lost the bulk items that waited for a fact, and rsyslog the batches that got 403

**Found by:** an independent test of shippers.

**How it showed:** 0 of 200 records arrived from a real syslog-ng after their zone was stated. It had got 200, with 429 in each item.

**Cause:** Every unknown sender counted as one that retries items. For rsyslog, which ignores the status, only temporary refusals were cut short.

**Fix:** Only Beats, Logstash and the official libraries are held back by item. Their names were checked against their sources. Any other sender gets 503. Every refusal to rsyslog is cut short, unless its body is malformed. The status names each token whose events were unreadable, saved with a warning, or refused.

**Test:** `AgentApisTest`.

**Cost:** One record that lacks a fact holds up an unknown sender's whole request.
