# A replica that was discarded in a new epoch took the only files of producers with it

- **Found by:** seed 4500048 of the simulation, at `2657cc23`.
- **How it showed:** "No progress towards: every batch is acknowledged". All four holders of a shard answered that they lacked spill 1 of its producers. The shard refused batches until an operator accepted the loss. No link was lost, and no answer was wrong.
- **Cause:** One node had been wiped, and had skipped ahead by a snapshot. Two partitions then began two epochs, and in each a node discarded its replica. Its links were set aside at that point, but its files of producers were deleted. So were the spills that a replica made when it salvaged the unapplied end of its log.
  The old files could not simply be used, because the shard may have made a spill of the same number otherwise.
- **Fix:** Each spill has a digest of its content. The snapshot keeps the digests, and a file's header has their sum (`SpillDigests`). So a replica can tell whether any file is its own, whatever history made it.
  A file beyond the snapshot becomes a *spare* (`SpareFile`), which the replica takes back if the digests match. Spares go once it has caught up and lacks nothing.
- **Merges wait** until a later link has been acknowledged. Otherwise one spill that is lost could spoil the file of all earlier ones.
- **A leaving replica** now lends whatever the asker's digests or term history vouch for (`LeaverLoans`): its files, its spares, and links that it has set aside. If it is behind and has stopped applying, it first salvages its log. That ends both limits of [the earlier fix](leaver-with-the-only-copy-lends-nothing-in-a-new-epoch.md).
- **Formats:** The digests are a skippable frame before the snapshot, and a further field in the file's header. Earlier releases pass over both. Only the leaver's loans need feature level 3.

| Option | Verdict |
|---|---|
| Go by the term history of the links | It needs no new format. But the entry that stamps a shard's last link often makes a spill, and that history knows only entries with links. |
| Record the entry that made each spill | It would do, but rejects a spill that another leader made again with the same content. |
| One digest, chained over all spills | Replicas that are upgraded at different moments would begin different chains, and never agree again. |
| Keep the leaver in the group until the joiner is complete | If the leaver is a lost node, the shard would have no slack for hours. |

- **Tests:** `UnconfirmedCopiesTest`, and `RecoveryEpochTest.aMemberThatNoLeaderTalksToSalvagesItsLogAndKeepsIt`. With the fix, the seed passes at that commit.
- **Limit:** A spill that an earlier release made has no digest, and so cannot be taken back. Those expire within nine days of an upgrade.
