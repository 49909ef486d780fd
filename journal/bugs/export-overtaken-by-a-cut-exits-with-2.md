# A listing that a cut overtook exited with 2 instead of 3

**Found by:** an independent test of the clients.

**How it showed:** `export` said "Start again from the first page", with the code for a command that cannot work as written.

**Cause:** The code followed from whether the same request could succeed, and not from whether the same command could.

**Fix:** `cursor_expired` gives 3.

**Test:** `ExitTest`.
