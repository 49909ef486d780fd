# An export under a used id was done, though its folder was gone

- **Found by:** an independent test of exports and feeds.
- **How it showed:** A script deleted its folder and exported again. The command exited with 0, and named a manifest that did not exist.
- **Cause:** Every order with the same id and terms was taken for a retry.
- **Fix:** An order for an export that has ended looks at the store again. The earlier result stands if its files are there and its cursor works, so a retry is still harmless. An empty folder gets a new export, and anything else fails. The manifest is now written with `If-None-Match`, or as a hard link, so that two clusters cannot both win one folder.
- **Test:** `ExportAllIT.anOrderThatIsRepeatedLooksAtTheStoreAgain`, and the conditional puts in `BackupStoreTest` and `S3StoreTest`.
