# "Watch these…" missed names that later came with a site or realm

**Found by:** an independent test of the console and the commands.

**How it showed:** A watch made from `svc-backup` and `10.0.0.77` raised no alert for `account:svc-backup@corp` or `host:oslo/10.0.0.77`. Feeds had the same gap for addresses. An international suffix was watched only in Unicode.

**Cause:** The console and the feeds chose whole names, which match byte for byte.

**Fix:** A private address is watched as a network of one address, and a suffix also in Punycode. No pattern could match a user in any realm, so watches now take `account:ann@*`, from feature level 2. Listing the known realms instead was rejected: the realm table lacks those of plain links, and every realm that is yet to come. These patterns count towards the limit of 50,000. A watch with targets still needs whole names, and the console's receipt says which lack a part.

**Test:** `ConsoleListsIT`, `PatternTableTest`, `WatchServiceTest` and `WatchOptionsTest`.
