# One Zeek log's header cost the rows of the others in its request

**Found by:** an independent test of the sources and senders.

**How it showed:** Rows of `dns.log` got 400 after the header of `conn.log`. A row of `ssh.log` got 201 and no link.

**Cause:** All of Zeek's lines shared one header, and an unknown line fell back to its wrapper, which passed for ECS.

**Fix:** Each file has its own header, which also gives its rows their format. See [Records and wrappers](../records-and-wrappers.md).

**Test:** `AgentEventsTest.aHeaderHoldsThroughTheRequestForItsOwnFileOnly`.

**Cost:** None.
