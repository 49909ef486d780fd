# Unread refusals of a token with a rate killed a node

**Found by** an independent test of limits.

**How it showed.** A token with a rate posted bulk requests of 50,000 items as an official library does, and did not read the refusals of 6 MB. At about the sixtieth the node ran out of heap.

**Cause.** A refusal is built after its request has given its memory back, and 128 may lie unread. That limit was meant for short refusals.

**Fix.** A refusal must be possible without room, so none holds more than a slice. The refusal by item is written as its client reads, and any other quotes at most 8,192 characters.

**Test.** `BulkReplyTest`, and `ExpandingRequestsTest.aRefusalQuotesOnlyTheStartOfALongField`.
