# A service account was a host in Windows' logs and an account in Zeek's

**Found by:** an independent test of a security desk's work.

**How it showed:** A watch and a hold on `account:websvc$@mill` missed its logon, which was saved as `host:websvc.mill.example`.

**Cause:** Only the mapping `windows` turned an account that ends in `$` into a host, and only if its realm was whole.

**Fix:** From feature level 4 it is an account in every format, and the assets alone say that it is a machine. Making it a host everywhere was the other choice, but NTLM gives no whole realm, and a service would meet a real machine of its name.

**Test:** `OneNameTest` sends the same logons in five formats.

**What remains:** Only `windows` gives these logons the kind `machine-logon`.
