# UserInfo with other groups than the ID token ended sound sessions

**Found by:** an independent test of [the check of groups](session-keeps-the-role-of-a-group-that-was-left.md), on three nodes with a mock provider. No release had it.

**How it showed:** The ID token had the group `soc`, and UserInfo had `/soc` or an empty list. Nothing changed at the provider, but the first check ended each session, if it got no ID token with groups.

**Cause:** The sign-in took the role from the ID token, and the check compared it with UserInfo.

**Fix:** The sign-in notes beside the provider's token that UserInfo lacked a mapped group of the ID token. The checks of that session then ignore UserInfo's groups.

**Test:** `SignInTest.userInfoThatLackedTheGroupAtTheSignInEndsNoSession`.

**Cost:** One more stored field, within a record that waits for feature level 2. At such a provider, leaving a group ends a session only if a refresh's ID token shows it.

**Still open:** A sign-in does not read UserInfo if it gets a refresh token, its ID token has both claims, and the name is not `email`. If the refreshes then lack the groups, the session still ends, and the person signs in again. Always reading UserInfo would stop or delay sign-ins where the nodes cannot reach it. Ignoring it would let a person keep a role. `userInfoThatTheSignInDidNotReadMaySpellGroupsOtherwise` is expected to fail.
