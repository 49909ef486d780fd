# A firewall's record with `src` and `dst` was saved as a plain link

**Found by:** an independent test of the sources and senders.

**How it showed:** It had untyped names and the time of its arrival, and was saved even if it was blocked.

**Cause:** Nearly any object with both keys was recognised as `links`.

**Fix:** One with foreign keys is not, if an end is a bare address or a key is CEF's. Refusing every foreign key would have refused all links that a shipper has stamped.

**Test:** `AgentEventsTest.whatNoFormatRecognisesIsUnreadable`.

**Cost:** True links of that shape need their format named.
