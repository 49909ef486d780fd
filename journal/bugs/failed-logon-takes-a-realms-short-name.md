# One failed logon took a realm's short name

**Found by:** an independent test of names.

**How it showed:** `corp.exmaple` got `corp`, and each account of the real realm was split in two.

**Cause:** Every saved link asked for its realm's name.

**Fix:** Failed and blocked attempts do not.

**Test:** `LookAlikeEntitiesTest.aFailedLogonThatIsKeptAsksForNoName`.

**Cost:** Failed logons from before a realm's first success keep the whole realm.
