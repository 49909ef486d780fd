# A closed Java producer accepted links, and lost them in silence

**Found by:** an independent test of the senders.

**How it showed:** One thread closed the producer and the client while another still sent. `send` returned normally
for 1,012 links that were never saved.

**Cause:** `close` only flushed, and a closed client took itself for a silent node.

**Fix:** A closed producer or client throws `IllegalStateException`. Closing a client first closes its producers
that have gathered links, and `close` waits even on a thread that was interrupted before.

**Test:** `ProducerKeepsLinksTest.closedProducerAndClosedClientAcceptNothing`.
