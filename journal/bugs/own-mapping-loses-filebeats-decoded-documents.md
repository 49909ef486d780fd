# A mapping got no link from the fields that Filebeat had decoded

**Found by:** an independent test of the senders.

**How it showed:** A mapping read `r.vpn.user`, where Filebeat had decoded the line. All 100 items got 201, and none was saved.

**Cause:** Any line of JSON in Filebeat's `message` was read in place of its document.

**Fix:** The document is read if it has an object with the line's keys, and more of the mapping's fields than the line.
Counting fields alone would not do: Filebeat's own `host.name` could outweigh the line's, and a cut line would no longer be reported.

**Test:** `AgentEventsTest.aMappingReadsWhatFilebeatHasDecodedIntoATarget`. Filebeat itself was not run.
