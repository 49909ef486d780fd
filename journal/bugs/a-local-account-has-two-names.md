# A local account had two names

**Found by:** an independent test of the fixes to log formats, before their release.

**How it showed:** `SRV01\ann` was `account:ann@srv01.mill.example` in Windows' log, and `account:ann@srv01` in CEF with `dst` and `dvchost`, and in Zeek's NTLM log without the server's DNS name.

**Cause:** CEF's computer was the address, though `dvchost` had the name. Zeek's record has no whole name.

**Fix:** CEF uses `dvchost` if it has the realm's name. Zeek gives the short name as the computer, which a list of assets can complete.

**Test:** `OneNameTest`.

**What remains:** A record without its machine's whole name, or without proof that the name is a machine's, keeps the short realm. Its test is expected to fail. Undoing the whole names was weighed, and would again join all machines of one short name through their `Administrator`.
