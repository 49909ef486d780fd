# Several records in one event were read as one

**Found by:** an independent test of the sources and senders.

**How it showed:** Three flow rows gave one link. Two CEF logons gave none, or an invented one.

**Cause:** Line ends became spaces, so that a fault's line was its event's number.

**Fix:** Each event is parsed by itself, with its lines. A line with two CEF records is unreadable: splitting it would let a quoted URL invent a link. See [Records and wrappers](../records-and-wrappers.md).

**Test:** `AgentEventsTest`.

**Cost:** None.
