# A password that was typed into a user name became an entity that every viewer could search

**Found by:** a review of the links from a real Zeek log. One case is open.

**How it showed:** A tool sent `user:password` as NTLM's user name, and the server let it in as a guest. The log calls
that a success, so the whole text became an account.

**Cause:** The name was taken as it was typed.

**Fix:** An NTLM name ends at its first colon, which no account of Windows or Unix may have. That covers every password
in the log that showed it. That holds in all four log formats, where the record says that it is NTLM. Other logons are left alone, as names such as `system:serviceaccount:a:b` are real there.
Links that are already saved are not changed.

**Still open, with no fix:** A password that is typed alone, or after a space, is a valid name: `Summer 2026` may be
either, and the record is the same. Failed logons, which most such slips are, never give a link.

**Test:** `PasswordInNameTest.whatFollowsAColonInAnNtlmNameIsNotSaved`. `ntlmNamesEndAtAColonInEcsAndOcsfTooAndOthersDoNot` covers what a first fix missed. The open case is now [a stated limit](../../docs/promises.md#cases-that-look-alike), which `aPasswordTypedAsTheNameIsAnAccountOnlyIfTheLogonSucceeded` checks.
