# Following sites stopped or killed the controller

**Found by:** an independent test of the limits on watches.

**How it showed:** With many sites, a watch of private addresses held up all senders for minutes, or filled the heap of each leader in turn. A new watch, a sensor's `site=` and a token's revocation all did it. One hunter's watch also grew to 189,000 names, fifteen times its quota.

**Cause:** Each address was stored again for each site. The round made all those names before it asked whether they fit, and again for each 128 KiB that it committed. No quota counted them.

**Fix:** [A long list matches sites as links are read](../watches-at-many-sites.md), long watches are read on another loop, and a hunter's watch gains no names beyond its quota by itself.

**Tests:** `WatchedThroughRenamingsTest`, and `FollowedNamesIT.longWatchesMatchTheirAddressesAtEverySite`.
