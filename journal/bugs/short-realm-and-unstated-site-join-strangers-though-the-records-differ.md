# A shared short realm and an unstated site join strangers

**Found by:** an independent test of names.

**How it showed:** `CORP\ann` of two domains was one account, and `10.0.0.5` of two tokens one host.

**Cause:** Names use neither the domain's id nor the token.

**Fix:** Open, and no fix was tried. Either change would split names that clusters have stored, and logs without an id would no longer meet those with one.

**Test:** `OpenNamingBugsTest`, expected to fail.

**Cost:** None.
