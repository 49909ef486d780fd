# A domain account became local at a server named after the company

**Found by:** an independent test of the fixes to log formats, before their release.

**How it showed:** CEF's `ACME\ann` at `dhost=acme.okta.com` was `account:ann@acme.okta.com`, and `account:ann@acme` elsewhere.

**Cause:** The new rule for local accounts took any server whose first label is the realm for a Windows machine.

**Fix:** In CEF the rule needs Microsoft as the vendor, or a device of that name that logs a destination address. OCSF had the same mistake, and now needs that vendor, a SID or NTLM. The added expressions run once for a logon, and their cost was not measured.

**Test:** `OneNameTest`.

**What remains:** A device that bears the company's name and logs a destination address still passes for the account's machine.
