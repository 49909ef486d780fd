# The console dropped indicators after a pasted account

**Found by:** An independent test of the clients.

**How it showed:** A line with an account and then a host was looked up as one name.

**Cause:** Accounts may contain spaces, so the rest of the line counted as part of the name.

**Fix:** The name ends sooner if a later word is a host or an account.

**Test:** The test of quotes in `ConsoleCanvasIT`
