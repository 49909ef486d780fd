# A line of Zeek, Suricata or Okta in `message` was refused

**Found by:** an independent test of the sources and senders.

**How it showed:** All three got 400, though the index named their format.

**Cause:** A wrapper was opened only for formats that are always text.

**Fix:** It is opened for every format. See [Records and wrappers](../records-and-wrappers.md).

**Test:** `AgentEventsTest.aWrapperIsOpenedWhetherOrNotItsFormatIsNamed`.

**Cost:** None.
