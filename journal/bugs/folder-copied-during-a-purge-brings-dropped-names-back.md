# A folder that was copied during a purge brought dropped names back

**Found by** an independent test of storage.

**How it showed.** A copy took the late files of the index before a purge, and the rest after it. When the node came back on that copy, fresh searches listed 40 dropped names.

**Cause.** A run counted as purged if the footer of its main file said so. The footer of its late file was ignored.

**Fix.** A run is only as far purged as the older of its files. A file that is behind [the record of the last purge](../mixed-folders.md), and that is not listed there, is deleted and built again.

**Test.** `MixedFolderTest`.

**Cost.** The footers of all runs are read once more at a start, and at the end of each purge.
