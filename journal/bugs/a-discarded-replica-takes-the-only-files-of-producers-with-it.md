# A replica that is discarded in a new epoch takes its files of producers with it

- **Open.** No link was lost, and no answer was wrong. The shard refuses batches until an operator accepts the loss.
- **Found by:** seed 4500048 of the simulation, at `2657cc23`. Later commits give that seed another course, and mend nothing here.
- **How it showed:** "No progress towards: every batch is acknowledged". All four holders of a shard answered that they lacked spill 1 of its producers.
- **Cause, as far as the trace shows:** One node had been wiped, and had skipped ahead by a snapshot. A partition then began a new epoch, in which a second node discarded its replica. Its links are set aside at that point, but its files of producers are not.
  The shard then moved, and a second partition began another epoch. We did not trace how the wiped node and the leaving one came to lack the file too.
- **What to do:** `trust-disk = despite-loss` lets the shard go on. A retry of the batches in that file would then count twice.
- **Idea:** Set those files aside with the links. A spill may be lent if the entry that made it is in both histories, so each file would need that entry's id.
- **Test:** none but that seed at that commit.
