# A shipper's own `host` cost Zeek's HTTP records their links in silence

**Found by:** an independent test of shippers.

**How it showed:** Filebeat put `"host":{"name":…}` where `http.log` had the server's name. The item got 201, and there was no link.

**Cause:** No text under `host` counted as a request without a name.

**Fix:** An object there, or the name that the shipper gives itself in `agent` or `beat`, makes the record unreadable.

**Test:** `NoSilentDropsTest`.

**What remains:** A shipper that writes its name there as text, and nowhere else, cannot be told from a server.
