# A person who was signed in at the upgrade returned under a new name

**Found by:** an independent test of the fixes to backups and sign-on.

**How it showed:** The person signed in before the upgrade was finalized, signed out after it, was shut out, and got in after a rename.

**Cause:** Accounts were remembered only at a sign-in, and only from feature level 2 on.

**Fix:** They are also remembered when a session ends.

**Test:** `SignOnUpdaterTest.aSessionFromBeforeTheUpgradeIsRememberedWhenItEnds`.

**Cost:** None.
