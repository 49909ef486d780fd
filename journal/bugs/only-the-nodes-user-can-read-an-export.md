# Only the nodes' own user could read an export in a shared folder

- **Found by:** an independent test of exports and feeds.
- **How it showed:** In a folder that was meant for a group, the export's own folder was closed to that group.
- **Cause:** Exports use the store of backups, which closes each folder at the top. The service's umask closes the files too.
- **Fix:** If the shared folder has the set-group-id bit and lets its group in, that group may read a finished export. Following the folder's mode in general was rejected: an ordinary `mkdir` would then open a map of the network to every user.
- **Test:** `BackupStoreTest.onlyAFolderThatIsMeantForItsGroupSharesItsFiles`.
