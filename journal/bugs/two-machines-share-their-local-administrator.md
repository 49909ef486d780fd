# Two machines with one short name shared their local accounts

**Found by:** an independent test of a security desk's work.

**How it showed:** Two companies' `SRV01\Administrator` were both `account:administrator@srv01`, which joined the companies.

**Cause:** An account whose realm was its machine's name was left as it was.

**Fix:** From feature level 4 it gets its computer's whole name, as `root` does. Zeek's NTLM log gives that name too. A realm that the table or the sender knows, or that the computer's DNS name has again, is a domain, and its SID now counts.

**Test:** `OneNameTest`.

**What remains:** A machine that logs only its short name is one host at all sites, and so are its accounts.
