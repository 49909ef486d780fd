# A hung sync of the controller's log stops all ingest

**Found by:** an independent test of [the fix for a hung disk](hung-disk-of-the-active-controller-stops-all-ingest.md).

**How it showed:** Only the syncs under `control/log/` hung on the active controller. No batch was saved in 102 s. That node kept the lead, and the status said `whole`.

**Cause:** By reading, the node times only the syncs of a separate file.

**Fix:** None has been tried yet. The log's own syncs need to be timed.

**Test:** None yet.
