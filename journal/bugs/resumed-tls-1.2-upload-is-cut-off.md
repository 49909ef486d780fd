# A batch on a resumed TLS 1.2 session was cut off without a reply

**Found by:** an independent test of the fix that paces every part of a handshake.

**How it showed:** 23 of 40 posts of over 16 KiB ended in a closed connection, on an idle node.

**Cause:** In a resumed handshake, the request follows the client's last handshake record at once. It was held with that record, and counted against the bound for a hello.

**Fix:** Once a connection has had a turn, passing that bound stops the reading until its next turn. At most 128 connections are in that state, and further ones are closed.

**Test:** `TlsHandshakeLimiterTest.aLongRequestRightBehindAResumedHandshakeWaitsInItsSocket`.
