# A late request without a revision brings back a policy, or lets somebody in (partly open)

**Found by:** a review of the documented limits.

**How it showed:** A request that a proxy had held could set a policy again that had since been narrowed or removed, widen a token's limits, lengthen its life, undo a shut-out, or restore older settings of the sign-on.

**Cause:** Without `If-Match`, a held request and a new one are the same bytes.

**Tried, and undone:** `639b5192` gave those changes 409 without the header, as for holds. That stopped the late requests, but also every program that changes a policy or a token's limits as the documents of 0.3.0 allow.
One that replaced a mistaken aging policy with a milder one was refused, and the mistaken one stayed in force. That takes no fault at all, while the bug takes a proxy that holds a request across a newer change.

**Fix, in part:** A change without the header gets 409 only if it overwrites something that is in force with something that may delete more, or lets in a person who is shut out.
Aging's numbers and tags and a backup policy's `keep` can be compared, so a milder policy needs no header. Neither does a repeat, a removal, or a policy that waits to be set again.

**Cost:** Two predicates cannot be compared. So a program that gives a schedule another `drop` needs the header even if the new one is milder, and the refusal says that the old one stays in force.

**What remains:** For these, the late request is also the ordinary one, so refusing it would break programs that meet no fault:

- Setting a policy that was removed meanwhile. Removing a policy and setting it anew is what the guide advises after four failed cuts.
- Lengthening a token's life, or widening its limits. A refused renewal would let a sensor's token expire, and its links would then be refused.
- Changing the settings of the sign-on, and changing or removing a watch.

**Test:** `PolicyUpdaterTest.withoutARevisionAPolicyCanOnlyBecomeMilder`, and `RevisionsIT.aLateRequestWithoutARevisionLeavesANewerPolicy` and `aLateRequestWithoutARevisionLetsNobodyIn`.
`aLateRequestWithoutARevisionBringsNoPolicyBack`, `aLateRequestWithoutARevisionWidensNoToken` and `aLateRemovalWithoutARevisionLeavesANewerWatch` are expected to fail.
