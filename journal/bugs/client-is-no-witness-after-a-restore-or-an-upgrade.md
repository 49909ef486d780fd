# A client was no witness after a restore or an upgrade

**Found by:** an independent test of [clients as witnesses](../clients-as-witnesses.md), before their release.

**How it showed:** A client set a hold, the node went back to a snapshot, and the client's next batch was acknowledged. That happened if the client had used an earlier cluster at the same address, or if the snapshot was from before the upgrade was finalized.

**Cause:** A client keeps the greatest mark. A new cluster counts its rounds from 1, so the client kept the earlier cluster's mark, which was ignored. And a node at the first feature level ignored every mark.

**Fix:** A mark begins with a count, which a node raises when it is sent a mark that it did not seal. A node at the first level that is sent its own cluster's mark waits for the newest metadata, and refuses the client if that is at the first level too.

**Test:** `ClientMarksTest`.

**What remains:** At the first level the status does not warn, because the controller may still run 0.3.0. A node of 0.3.0 ignores marks.
