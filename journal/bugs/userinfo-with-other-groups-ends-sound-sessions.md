# UserInfo with other groups than the ID token ended sound sessions

**Found by:** an independent test of [the check of groups](session-keeps-the-role-of-a-group-that-was-left.md), on three nodes with a mock provider. No release had it.

**How it showed:** The ID token had the group `soc`, and UserInfo had `/soc` or an empty list. Nothing changed at the provider, but the first check ended each session, if it got no ID token with groups.

**Cause:** The sign-in took the role from the ID token, and the check compared it with UserInfo.

**Fix:** The sign-in notes beside the provider's token that UserInfo lacked a mapped group of the ID token. The checks of that session then ignore UserInfo's groups.

**Test:** `SignInTest.userInfoThatLackedTheGroupAtTheSignInEndsNoSession`.

**Cost:** One more stored field, within a record that waits for feature level 2. At such a provider, leaving a group ends a session only if a refresh's ID token shows it.

**Elsewhere:** A sign-in did not read UserInfo if it got a refresh token, its ID token had both claims, and the name was not `email`. It now does, but waits at most 2 s and ignores a failure, since some nodes cannot reach UserInfo. After such a failure UserInfo's groups count, because a needless sign-in is better than a role that is kept. The two tests `aSignInThatNeedsNothingFromUserInfo…` show this.
