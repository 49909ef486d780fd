# A watch on a suffix with a final dot, or a defanged one, never alerted

**Found by:** an independent test of the console and the commands.

**How it showed:** `*.bad.example.`, `*.bad[.]example` and `*.bad.*` were counted as watched, and matched nothing.

**Cause:** The cluster checked only networks.

**Fix:** It refuses such suffixes from every client, unless the request is `verbatim`.

**Test:** `WatchedPatternsTest`.
