# A stated realm was ignored if the machine's name had its first label

**Found by:** an independent test of shippers.

**How it showed:** `CORP\ann` from `zeek1.corp.two.example` joined the first domain's Ann, though its token stated `corp.two.example`.

**Cause:** The stated realm yielded to any machine with `.corp.` in its name, though that name is used only if the table has the machine's domain.

**Fix:** From feature level 4 it yields only to a realm that is known.

**Test:** `OneNameTest`.

**What remains:** A stated realm whose first label is not the short name, such as `ad.two.example` for `CORP`, does not apply. Applying it to every short name would join the accounts of trusted domains.
