# The console missed a user who is named like a domain

**Found by:** an independent test of the console.

**How it showed:** `john.net` was "not seen", though `account:john.net@depot` was stored.

**Cause:** Each user takes a search, and a list gets 50. Names with the endings of common domains got none, or every feed of domains would be only partly checked.

**Fix:** Such a name is looked up in each realm of the cluster's table, which takes no search.

**Test:** `ConsoleListsIT.aUserWhoIsNamedLikeADomainIsFoundInAKnownRealm`. `aUserWhoIsNamedLikeADomainIsFoundInAnyRealm` is expected to fail.

**What remains:** Realms that only plain links have, and long lists once their domains times the realms exceed 10,000. Those need a search for many prefixes at once, which the interface lacks.
