# A client that closed its sending half got no reply

**Found by:** an independent test of the clients.

**How it showed:** The client sent a whole request and shut down its output. The node closed the connection, usually before the reply.

**Cause:** The HTTP server took the end of the stream for a hang-up. In TCP the two look the same until something is written.

**Fix:** `ClientConnection` keeps such a connection open until the reply to a whole request is written. At most 128 wait like that, since most belong to clients that are gone.
Questions and batches are served. A change gets 503, with the advice to keep the connection open, because a client that has hung up may have sent a newer change through another node.
So does a batch whose token is still being checked when the stream ends, which was dropped before.

**Test:** `QuestionsOverHttpTest.aClientThatHasClosedItsSendingHalfGetsItsReply` and `aChangeWhoseClientHasClosedItsSendingHalfGetsARefusal`.
