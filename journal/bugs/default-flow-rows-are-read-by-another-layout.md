# Flow rows in the default layout were read by another stated layout of 14 columns

**Found by:** an independent test of shippers.

**How it showed:** Such a row gave no link, or one of 1970, and got success.

**Cause:** The listed layout won by its length alone.

**Fix:** A row must also fit a layout's addresses, ports and times. One that fits both waits, and the refusal says to give each log its own token. Refusing the token instead would not have helped tokens that are already stored.

**Test:** `NoSilentDropsTest`.
