# A fix for short realms renamed Windows accounts

**Found by:** an independent test of the fixes for senders.

**How it showed:** With the mail domain `contoso.com` and the Windows domain `contoso.local`, `CONTOSO\ann` got a new name, so her watch and her hold missed her.

**Cause:** A logon added its computer's domain as a second realm, and that overruled even an admin's choice.

**Fix:** A logon adds no realm whose short name is taken, and an admin's name always wins.

**Test:** `NamesInLogsTest.aComputersDomainTakesNoShortNameFromTheMailDomain`.

**What remains:** If both realms are in the table already, the account goes to the computer's realm unless an admin sets the name. The changelog has that step. The price of this fix is that a second realm which is not in the table yet shares its short name's accounts with the first, as in 0.3.0.
