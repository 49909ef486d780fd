# An address that only UserInfo called unverified was accepted

**Found by:** an independent test of the guards.

**How it showed:** The ID token had the address and the groups, and only UserInfo had `email_verified: false`. The person got in. A refusal for an address or a name was not audited.

**Cause:** UserInfo was asked only for missing claims, and the name was checked outside the audited step.

**Fix:** Where the address is the name, UserInfo is always asked, and `false` in either place counts. Those refusals are audited.

**Test:** `SignInTest.anAddressThatOnlyUserInfoCallsUnverifiedIsRefusedAndAudited`.

**Cost:** One more request to the provider for each sign-in, which fails if UserInfo cannot be reached.
