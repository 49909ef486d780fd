# A flow log's header stopped applying part of the way through a request

**Found by:** an independent test of the sources and senders.

**How it showed:** After 256 KiB, or an event of another format, rows were read by the default columns.

**Cause:** Events were parsed in runs, and each run began with a new reader.

**Fix:** A header belongs to its stream until the request ends. A flow row with columns that no header names is unreadable. See [Records and wrappers](../records-and-wrappers.md).

**Test:** `AgentEventsTest`.

**Cost:** Whoever sent longer flow rows without their header must send it, or store a copy of the mapping.
