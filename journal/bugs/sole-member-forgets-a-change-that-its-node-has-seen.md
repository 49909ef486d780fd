# A cluster of one forgot a hold that its own copy of the metadata still had

**Superseded in 0.3:** [the witnesses](../witnesses.md) make this comparison for a controller of any size, and `plan` need not be deleted.

**Found by** a review of [the proof that nothing witnesses the controller's last entry](upgrade-cuts-acknowledged-entries-behind-one-lost-sector.md).

**How it showed.** The last entry in the log of a cluster of one of 0.2.0 set a hold, and lost a sector. After the upgrade that passed for an unfinished write, and the cluster answered without the hold, or in one run gave no fresh answer.

**Cause.** The proof overlooked the file `plan`, which has only committed metadata. Nothing compared the two.

**Fix.** A sole member whose node has later metadata than its log stops, and says so (`SoleMemberGuard.requireNothingLost`). That also covers an older copy of the folder `control` alone.
With several members the same sign is no proof, because the leader may just have been deposed.

**Test.** `WrongDiskIT.aSoleMemberWhoseLogLacksAChangeThatItsNodeHasSeenRefusesToStart`.

**Cost.** To go on without the change, the operator deletes `plan` and starts once with `trust-disk`.
