# A Java producer hung when code chained to a receipt sent, flushed or closed

**Found by:** an independent test of the senders.

**How it showed:** `.thenCompose(_ -> producer.send(...))` and `.thenRun(producer::close)` waited for ever on an
idle cluster.

**Cause:** The chained code ran while its own batch still held its place in the window.

**Fix:** A batch leaves the window before its future completes. A flush still waits for chained code, unless chained
code calls it.

**Test:** `ProducerKeepsLinksTest.codeChainedToAReceiptMaySendAndClose`.
