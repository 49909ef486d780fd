# A pasted list called known users, hosts and networks "not seen"

**Found by:** an independent test of the console and the commands.

**How it showed:** `john.smith` and `o'brien` did not find their accounts in a realm. An address in a log line did not find its host at a site. `oslo/10.0.0.0/24` and `domain:*.bad.example` were looked up as names.

**Cause:** Lookups, searches at sites and searches in realms each had their own list of readings. The console's ideas of a user and of a pattern were narrower than the cluster's.

**Fix:** Every name that is looked up passes through `findFullerNames`, and counts as unsure until its search has finished. A word with dots may be a user unless it has a common ending of domains. Without that exception, every long feed would be "partly checked".

**Test:** `ConsoleListsIT`.
