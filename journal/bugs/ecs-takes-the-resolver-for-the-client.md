# ECS mixed `client.ip` with `source.port`, so the resolver became the client

**Found by:** an independent test of the senders.

**How it showed:** In records of replies, the resolver joined all domains, and a connection had the client's port as
its kind.

**Cause:** Each of the four fields fell back by itself, always to `source` for the client.

**Fix:** The addresses show whether a record is of a reply. Then the client falls back to `destination`, and the
server to `source`.

**Test:** `NoWrongLinksTest.ecsReplyKeepsItsClientAndItsServersPort`.
