# The Java client answered about another entity if a name had half a surrogate pair

**Found by:** an independent test of the senders.

**How it showed:** A question about `account:ann\uD83D` was answered for `account:ann?`.

**Cause:** `URLEncoder` writes `?` for what it cannot encode.

**Fix:** Such a name, tag or id throws `IllegalArgumentException`.

**Test:** `ForeignRepliesTest.nameWithoutUtf8IsNotSentAsAnother`.
