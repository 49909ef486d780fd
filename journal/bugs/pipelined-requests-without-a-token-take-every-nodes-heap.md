# Pipelined requests, sent with no token, filled a node's heap

**Found by:** an independent test of access control.

**How it showed:** 600 connections each wrote 250 KB of small requests, and read nothing. The node hung in full
collections, and then ran out of heap.

**Cause:** Vert.x decoded and queued everything that had been read behind a pending reply. No limit of the gateway saw
those requests.

**Fix:** `PipelinedRequests` holds them itself, stops reading, and passes each on once the reply before it has been
written. All connections share 16 MiB for that, and beyond it the one that holds the most is closed. Since replies no
longer overlap, a request that is pipelined behind a console file is no longer counted as a slow reader of it, and
closed early.

**Test:** `FloodWithoutATokenTest`.
