# The Reach tab showed no stale mark

**Found by:** an independent test of the console and the commands.

**How it showed:** By reading: with "Accept stale", an old reach stood beside a canvas that said "fresh".

**Cause:** The tab asks its own question, but did not show that answer's stamp.

**Fix:** It shows the stamp.

**Test:** `ConsoleListsIT`.
