# A table's `root`, and Windows' `..localmachine`, joined all their machines

**Found by:** an independent test of shippers.

**How it showed:** A table in which only the account's title was known saved one `account:root`. Sysmon's question for `..localmachine` linked every Windows machine to one domain.

**Cause:** A local account's machine had to be a `host:`, and that domain was not known to be every machine's.

**Fix:** From feature level 4, the row's other end is the machine. The domain is linked only to itself.

**Test:** `OneNameTest`.
