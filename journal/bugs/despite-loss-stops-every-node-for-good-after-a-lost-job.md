# `despite-loss` stopped every node if the lost history had a job

**Found by** an independent test of the fixes to storage. No release had it.

**How it showed.** The controller's members returned on disks from before a cut, which a fourth node had seen. After the guide's steps, all members exited because of that cut, though their disks had never had it.

**Cause.** A node that finds no controller takes newer metadata from any other node. So the witness gave the members the lost job, and [the check for forgotten jobs](../accepting-a-loss.md) then refused their folders.

**Fix.** A node does not take a job's end from another node, and with `despite-loss` it takes nothing. The exception is metadata with other members or certificates, without which it may never reach the controller.

**Test.** `MetadataCacheTest.aPeerDoesNotPassOnAJobThatTheControllerMayHaveLost`.

**Still open.** The bug remains if the lost history has both a job and such a change. `aNodeJoinsThoughAPeerHadALostJobAndALostMember` is expected to fail.

**Cost.** A node that has missed a job's end keeps its older metadata until it reaches the controller.
