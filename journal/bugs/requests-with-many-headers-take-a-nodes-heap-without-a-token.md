# Requests with thousands of tiny headers filled a node's heap

**Found by:** an independent test of access control.

**How it showed:** 4,000 connections each sent one request at a time with 3,900 empty headers, and no token. The node
stopped answering.

**Cause:** Such a head took 300 KB as objects, and admission counted 2 KiB. Unfinished headers behind a whole request,
and unfinished trailers, were not counted at all. Each connection's decoder also kept a buffer as long as its longest
line.

**Fix:** `BoundedRequestDecoder` allows 100 headers, counts unfinished ones among the 128 unfinished lines, and is
replaced after a request with long lines. Admission charges a long head and its query until the reply.

**Test:** `FloodWithoutATokenTest`.

**Cost:** A request with over 100 headers is refused.
