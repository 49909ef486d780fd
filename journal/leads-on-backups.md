# What became of the leads on backups and sign-on

- **Decision:** fix every lead that loses data, answers wrongly or lets somebody in. The rest are listed as open.
- **Stands:** yes.
- **Evidence:** independent tests read the leads from the code. Each linked file names its test. The open ones were read again, and not run.
- **Repeat it:** `bin/test`, and the long tests `StoreBackupIT` and `StoreRestoreIT`.

| Lead | Outcome |
|---|---|
| Two policies fill the list of 200 | [Fixed](bugs/backup-policy-never-runs-beside-one-that-is-always-due.md). |
| A paused leader's other changes are not fenced | [Fixed](bugs/woken-leader-of-a-finished-restore-overwrites-a-newer-hold.md). |
| A hold loses its earlier meaning | Fixed for [new](bugs/upgraded-hold-comes-back-narrower.md) and [old](bugs/hold-in-a-backup-of-020-comes-back-narrower.md) backups. |
| A copy of a cluster prunes and sweeps the original's backups | [Fixed, with one case open](bugs/copy-of-a-cluster-deletes-the-originals-backups.md). |
| A controller that has gone back sweeps newer backups | It does not. [A related case is fixed](bugs/controller-that-went-back-rewrites-a-finished-backup.md). So are [disks from the middle of a backup](bugs/disks-from-the-middle-of-a-backup-spoil-it.md). |
| `--resume` after any failure accepts a differing hold | [Fixed](bugs/resume-after-another-failure-drops-the-backups-hold.md). |
| `--resume` clears the notes; only 50 are kept | [Fixed](bugs/resume-forgets-the-notes-of-a-finished-restore.md). |
| A reused id shares the hold of unfinished taggings | [Fixed](bugs/reused-backup-id-loses-the-hold-of-a-tagging.md). |
| A watch without its view ends the last step | [Fixed](bugs/folder-backup-keeps-a-watch-without-its-view-and-loses-later-watches.md). |
| A resumed trial turns the webhooks on | [Fixed](bugs/resumed-trial-over-http-turns-the-webhooks-on.md). |
| A node without the mount reports its shards as swept | [Fixed](bugs/deleting-a-backup-while-its-folder-is-unmounted-deletes-nothing.md). |
| A damaged index stops every sweep; a manifest vanishes after the listing | [Fixed](bugs/one-damaged-manifest-stops-the-restore-of-every-backup.md). |
| A page that was cut short is shared | [Fixed](bugs/backup-that-shares-a-damaged-file-succeeds-and-cannot-be-restored.md). |
| A half-restored cluster can be backed up | [Fixed](bugs/woken-node-counts-and-backs-up-a-half-restored-cluster.md), also for [earlier commands](bugs/restore-by-the-old-command-answers-from-part-of-the-links.md). |
| A person returns after a rename or a restore | [Fixed](bugs/shut-out-person-returns-under-a-new-name.md). |
| UserInfo's `email_verified` is missed; such refusals are not audited | [Fixed](bugs/address-that-userinfo-calls-unverified-is-accepted.md). |
| An error of S3 that can pass counts as permanent | [Fixed](bugs/two-uploads-damaged-on-the-way-fail-a-backup.md) for faults on the way. An expired key or a wrong clock needs an admin, and the status shows the failure. |
| After a jump, setting a policy is refused | Not pursued here. It deletes nothing, and `clock confirm` ends it. |
| A backup after `trust-disk` shares pages by position | Not pursued here. It belongs to the work on older disks. |
| Deleting in an S3 store that never replies holds up other stores | [Fixed](bugs/silent-store-delays-the-other-stores.md). |
| While a backup to a store runs, a cut does not overtake a copy through the command | [Fixed](bugs/copy-beside-a-stored-backup-keeps-a-cuts-links.md). |
| A signal leaves half a copy's folder | [Fixed](bugs/signal-leaves-half-a-backups-folder.md). |
| Edits may make a page too large for one batch | [Fixed](bugs/taggings-swell-a-shared-page-beyond-what-a-restore-takes.md). |
| Groups get new ids in a restored cluster | No bug. The documents of 0.3.0 promise the same id only within one cluster, and say that a restore gives new ones. See [why](disagreeing-documents.md). |
| Another cluster's damaged revocations block all tokens | Intended. That cluster may have been restored from this one and revoked any of them. The restore says what to do. |
| What a copy revokes counts in a restore of the original | Intended for revoking and shutting out: the secret or the person is the same in both. [Open](bugs/copy-of-a-cluster-erases-who-was-shut-out.md): a copy can also let in a person whom the original shut out after its last backup. |
| A parse that ends in the last 500 ms leaves the save no time | Open, and not tried. The batch gets 503 and is not acknowledged. It is one more case of a slow body that gets no final refusal. |
| "Too slow twice" goes by token and size | Left. The second body has the very same size, and has itself taken 85% of a deadline in CPU time. Its 413 says to send smaller batches. |
