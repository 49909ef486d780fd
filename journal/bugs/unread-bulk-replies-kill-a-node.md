# A few unread replies of the bulk API killed a node

**Found by** an independent test of limits.

**How it showed.** A sensor posted compressed bodies of 108 KiB, with 50,000 long ids each, and did not read the replies of 31 MB. At about the eleventh the node ran out of heap.

**Cause.** Only the replies to reads were reserved. Nor did anything count the items that the parser keeps for the reply.

**Fix.** The parser reserves the items together with the links, so a lack of room refuses the batch before it is saved. They stay counted until the reply has been read, and the reply is written from them one slice at a time (`ReplyBody`).
Every other long reply is now reserved too. If a change has been made and its reply finds no room, it gets 503, which clients take as in doubt.
A bulk reply is written twice, first to learn its length. That cost was not measured.

**Test.** `ExpandingRequestsTest.theItemsOfABulkRequestCountUntilItsReplyHasBeenRead` and `theLongReplyToAPostNeedsRoomToo`.
