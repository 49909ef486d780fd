# One viewer's paths and trees over large links ran a node out of heap

**Found by:** an independent test of questions.

**How it showed:** With links of the documented sizes, 48 paths and 12 trees at once, which a client is allowed, ended
the node.

**Cause:** Those answers were limited by rows and not by bytes, and were charged only once their JSON existed. The
estimates of a link's size counted characters, which is half of what text beyond Latin-1 takes.

**Fix:** A question reserves memory (`ReplyMemory`) before each fetch, and a shard stops at the bytes that were
reserved. If the links are larger than usual, the question reserves more for the rest, or gets 429, or 413 if no node
has so much. Long JSON is measured before it is built, on every route that only reads. A question that has got 503 for
its deadline keeps its memory until its work ends, for up to a minute.

**Test:** `ShapeTest.largeLinksAreFetchedOnlyAsFarAsTheirMemoryHasBeenReserved`, and `ReplyMemoryOverHttpTest`.

**Cost:** Large links take further round trips. A reply of over 1 MiB is serialized twice. A full page can get 429 on a
node whose memory is taken.
