# A resumed restore gave a view back to its old owner

**Found by:** an independent test of backups.

**How it showed:** An admin gave a restored view to another hunter. After `--resume --with-tokens`, the first one owned it again.

**Cause:** Each view was created again with the backup's owner, which counts as giving it away.

**Fix:** A view that the cluster has is only compared, without an owner.

**Test:** `SettingsRestoreTest.aViewThatIsThereKeepsItsOwner`.

**Cost:** None.
