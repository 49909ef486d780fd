# A client that had seen more was served by older disks

**Found by:** a review of the documented limits.

**How it showed:** A client set a hold. The controller's disks went back to snapshots, and no node had seen more. The same client then had its batches acknowledged and its cut accepted, and got answers as soon as the watermarks had been used again. The status was healthy.

**Cause:** A client remembered only a watermark, sent it only with questions, and a hold has none.

**Fix:** [Clients are witnesses too](../clients-as-witnesses.md). Each reply carries a sealed mark of the controller's history, which the clients and the console send back. A cluster that lacks it refuses that client, and its status says so.

**Test:** `OlderDisksIT.aClientThatSawALostHoldIsRefusedAndTheStatusSaysSo`.

**What remains:** Other clients are still served, and policies still cut. A client forgets its mark when it ends.
