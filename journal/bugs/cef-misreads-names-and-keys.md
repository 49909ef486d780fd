# CEF dropped allowed traffic for letters in its name, and misread some keys

**Found by:** an independent test of the sources and senders.

**How it showed:** `Dropbox upload` counted as blocked, `Syslog inbound session` as a failed logon, and `ad.Session:Id=7` became part of an account.

**Cause:** Names were searched for letters, and not for words. Keys could have no comma or colon.

**Fix:** Both are mended. `Connection denied` without an action now counts as blocked.

**Test:** `VendorLayoutsTest`.

**Cost:** A regular expression for each event without an action.
