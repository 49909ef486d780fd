# Watches missed renamed machines, accounts and addresses

**Found by:** independent tests of watches and of upgrades.

**How it showed:** A watch raised no alert, and nothing warned.

| The watch had | The change | The cause |
|---|---|---|
| A machine of the assets | Its sensor stated a site | Its addresses were taken from the list before the change, and there was none. |
| A machine of the assets | A namesake, or another realm took the short name | Only gained aliases were followed, not lost ones. |
| A private address | A new token had a site, while another sensor had none | Such sites were left out on purpose. |
| A table's bare address | The finalize | It gained its `host:` form, but not at the tokens' sites. |
| An account | A second domain with that short name | The table showed no renaming. |
| `account:102.0` | The upgrade | No rule knew of it. |
| Any address or account | A sender's 65th site or realm | It was not noted. |

**Fix:** Each is [followed now](../watches-at-many-sites.md). A new entry of the realm table and the finalize leave a dated note among the spellings, so that a later leader follows them too.

**Tests:** `WatchedThroughRenamingsTest`.
