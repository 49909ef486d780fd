# A peer passed on a lost job together with new members

**Found by:** an earlier independent check. It was a known issue.

**How it showed:** After `despite-loss`, a node refused its own folder if the lost history had both a job and a change of members.

**Cause:** A node took any peer's metadata that had other members, since it might need that to find the controller. It then knew of a job that the cluster had forgotten.

**Fix:** A node that is started with `despite-loss` takes no metadata with a later job from a peer. One that is started on an older disk without the setting still does.

**Test:** `MetadataCacheTest.aNodeJoinsThoughAPeerHadALostJobAndALostMember`.
