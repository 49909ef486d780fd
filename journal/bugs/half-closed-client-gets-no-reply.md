# A client that closes its sending half gets no reply (open)

**Found by:** an independent test of the clients.

**How it showed:** The client sends a whole request and shuts down its output. The node closes the connection, usually before the reply. Nothing is acknowledged, so nothing confirmed is lost.

**Cause:** The HTTP server takes the end of the stream for a hang-up. In TCP the two look the same until something is written.

**Fix:** None is safe for changes. `ChangeGate` lets a change go on only if its connection is still open, because a client that has hung up may have sent a newer change through another node.
That client and one that only closed its sending half both send the same FIN. To serve the second would let the first's abandoned change undo its newer one.
Questions and batches could be served. That has not been tried: Vert.x has no option for it, so it needs a handler in Netty's pipeline that treats requests by their kind.

**Test:** `QuestionsOverHttpTest.aClientThatHasClosedItsSendingHalfGetsItsReply`, which is expected to fail.
