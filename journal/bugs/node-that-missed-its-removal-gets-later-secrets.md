# A node that was away at its removal got later tokens and predicates

**Found by:** a review of [the fix for removed nodes](removed-node-copies-the-metadata.md).

**How it showed:** A node was killed, drained and removed. When it was started again, its file `plan` got the hash of a later token, and the predicates of a later hold and mute.

**Cause:** A node learns of its removal from the metadata, and was sent the whole of the newest version.

**Fix:** The controller and the other nodes send a removed node that version without tokens, jobs, holds and policies (`MetadataUpdate.pageFor`). It still deletes its replicas.
Nobody may act on such a copy. So the node reads no links by it, and declines when it is asked for metadata, as if it were off.
Whoever holds its key can still pose as a member. [A node that waits to be added](node-that-is-no-member-gets-the-metadata.md) is not covered.

**Test:** `ActiveControllerTest.aNodeThatMissedItsRemovalIsNotSentLaterTokens` and `LockoutIT.aNodeThatWasAwayAtItsRemovalLearnsOfThatAndOfNoSecret`.
`aRemovedNodeCopiesNoLaterTokenButJudgesThemAll` showed that its search works by finding the first token on the removed node. It now finds the later one on a member.

**Cost:** A new field in `GetMetadata` (protocol 7). An empty node that lists only removed ones cannot find the cluster, even if they run.
