# An export without entities had no file

- **Found by:** an independent test of exports and feeds.
- **How it showed:** Both of the guide's readers failed on a new cluster's export.
- **Cause:** Only parts with rows were written.
- **Fix:** Such an export gets one file with the columns and no rows. The guide's query for DuckDB now reads the manifest, so it also leaves out a frozen node's stray file.
- **Test:** `ExportAllIT.anOrderThatIsRepeatedLooksAtTheStoreAgain`.
