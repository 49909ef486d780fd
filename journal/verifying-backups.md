# A backup reads every file that it needs

- **Decision:** a node reads back each file that it writes, and reads each file that it shares. The coordinator checks all sizes once more before the manifest.
- **Stands:** yes.
- **Evidence:** reasoned.
- **Repeat it:** `ShardUploadTest` and `S3StoreTest`.

## The problem

Independent tests got `done` for three backups that could not be restored: one shared a damaged page, one wrote a page under its mount, and one believed a 200.

## Options

| How to know that a file is sound | Why not, or why |
|---|---|
| Its size in the index, against the listing | It misses a flipped bit. |
| The store's ETag or checksum | A store works those out at the upload, so they say nothing of later damage. A folder has none, and an encrypted object's ETag is no checksum. |
| Read a share of the old files in each backup | `done` would again mean "probably". |
| **Read it** | Each file already has a checksum and its own key, so no format changes, and the files of 0.3.0 are covered. It costs a download of the whole backup each time. |

Reading takes long, which has two consequences. A node remembers what it has verified for the running backup, so a retry does not begin again.
And a replica that takes over makes progress while it reads, or the limit of ten minutes without progress would fail a large backup.

A file that names the store was the first idea against empty mount points. But stores of 0.3.0 have none, and deleting all backups is to leave no file.
The cluster's folder of settings is already in every such store, and outlasts its files.

## Limits

- Damage after a file was read is found by the next backup, or by `restore --check`. The check before a policy deletes finds a page that is lost or cut short since, but no bit that has flipped since.
- A file system may answer a read from its cache.
