# A CEF line inside JSON was read together with the JSON

**Found by:** an independent test of the sources and senders.

**How it showed:** A batch of 100 gave one link, and accounts kept JSON's escapes.

**Cause:** Whatever came before `CEF:` passed for syslog's head.

**Fix:** In a format of text, a line of JSON is opened as a wrapper, and a piece of one is unreadable.

**Test:** `AgentEventsTest.aPlainBodyHasItsWrappersOpenedOrRefused`.

**Cost:** None.
