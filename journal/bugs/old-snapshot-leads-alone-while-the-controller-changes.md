# A snapshot from before the growth led alone while the controller's members were changing

**Found by** an independent test of [the guard against such disks](old-disk-from-before-growth-wipes-out-the-grown-cluster.md), before that was released.

**How it showed.** The first node died, two nodes were added, and power failed. It returned on a snapshot of its volume from when it was alone, elected itself, and answered without a hold. Its state stayed different after the others were back.

**Cause.** A log of one member was set aside only if the metadata had no change of members under way. Otherwise it was opened.

**Fix.** It now stays closed until [another member's log decides](old-copy-from-before-growth-never-rejoins-the-controller.md), whether or not it is known to be a copy.

**Test.** `LogRecoveryTest.whileItsMembersChangeItStaysClosedUntilAnotherLogShowsThatTheGroupHasGrown`.
