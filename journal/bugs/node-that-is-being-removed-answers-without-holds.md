# A node that was being removed answered without the holds and mutes

**Found by** an independent test of [the fix that keeps secrets from a removed node](node-that-missed-its-removal-gets-later-secrets.md), which caused it. It was never released.

**How it showed.** A request was under way at a drained node when that was removed. A backup listed no holds or mutes, and a dry run counted no held links.

**Cause.** The node checked that it was a member only as a request began. The request then went on by metadata without jobs and holds.

**Fix.** The gateway checks again when the reply is ready, and gives 503 instead (`Routes.unlessRemoved`). Batches and changes of members keep their replies, which read none of that.

**Test.** `RevocationTest.aNodeThatIsRemovedWhileItAnswersRefuses`.

**Cost.** A change at a node that is being removed can get 503 though it took effect.
