# A proxy's bare 409, or any JSON with a 200, counted as saved

**Found by:** an independent test of the senders.

**How it showed:** After one such reply, `kafka` committed past 100 messages that were never saved, and `send`
exited with 0 with half its links saved. A question got `connected=false` at watermark 0.

**Cause:** The Java client gave a reply without `code` the first code of its status, and read any JSON object as the
result, with zeros for what it lacked. Python took any JSON too.

**Fix:** `Replies` (Java) and `_decode` (Python) accept a result only with the members that a node always sends, and
a refusal only as a node's problem document. Any other reply counts as no reply: the request is in doubt, and goes
to the next node. An unknown code is never read as `sequence_reused` or `invalid_link`.

**Test:** `ForeignRepliesTest`, and `test_a_reply_that_no_node_gave_is_neither_a_receipt_nor_a_refusal`. `FakeNode`
now writes whole problem documents, as a node does.

**Cost:** A proxy's own 401 or 413 is tried again until the timeout, and then reported with its status.
