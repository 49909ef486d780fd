# Disks from the middle of a backup could spoil or delete it

**Found by:** a review of the leads on backups.

**How it showed:** Only in unit tests. A cluster that had gone back went on with a backup whose pages could hold other links at the same positions. If the store was out of reach, it failed a backup that was finished there, and the next success deleted it.

**Cause:** A node that took over a running backup trusted the catalog about how far it had got.

**Fix:** It first looks at the store. A backup that is whole there is done. One that began before an accepted loss fails, and so does one that has pages though the controller lacks its settings. A failure owns files only once the store has shown that it has no manifest.

**Test:** Four cases in `BackupRunTest`.

**Cost:** If the controller changes while the store is down, and the backup then fails, its files stayed until a deletion a week later. [That is now so only before the finalize](failed-backups-files-stay-in-the-store.md).
