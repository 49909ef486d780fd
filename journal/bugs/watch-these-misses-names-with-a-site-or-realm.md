# "Watch these…" missed names that later came with a site or realm

**Found by:** an independent test of the console and the commands.

**How it showed:** A watch made from `svc-backup` and `10.0.0.77` raised no alert for `account:svc-backup@corp` or `host:oslo/10.0.0.77`. Feeds had the same gap for addresses. An international suffix was watched only in Unicode.

**Cause:** The console and the feeds chose whole names, which match byte for byte.

**Fix:** A private address is watched as a network of one address, and a suffix also in Punycode. A user is named in each realm of the cluster's table, and the receipt says that others are not covered. **Realms that only plain links have, or that come later, are still open.** A pattern `account:ann@*` covered them, but was taken out as a new feature. A watch with targets still needs whole names, and the console's receipt says which lack a part.

**Test:** `WatchOptionsTest` and `ConsoleListsIT`, where `aWatchedUserAlertsInARealmThatComesLater` and `aWatchWithTargetsAlertsForAnAddressThatComesWithASite` are expected to fail.

**Why targets need whole names:** Such a watch asks the forest for the group of each of its names, and the forest finds a name by its hash. It cannot list the names that have an address at some site. The watch would have to gain names as links arrive, and store them, which is a new stored format.
