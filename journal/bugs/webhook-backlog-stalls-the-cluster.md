# A receiver that came back after an outage stalled the cluster

**Found by:** an independent test of alerts.

**How it showed:** 999 watches were 240,000 alerts behind when their receiver came back. Batches and questions were refused for over 40 s.

**Cause:** Each watch unpacked the whole alert log from its offset, all at once, on the active controller's main loop.

**Fix:** The watches take turns, one block for each turn of the loop. `AlertScanner` remembers which watches each block has, so the others skip it.

**Test:** `WebhookBacklogTest`.

**Cost:** Four bytes for each watch in each block, and so 4 MB at most.
