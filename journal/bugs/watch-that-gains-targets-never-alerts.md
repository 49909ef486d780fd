# A watch that gained targets never said that a name was connected

**Found by:** an independent test of watches.

**How it showed:** A name had alerted as seen. Its watch was set again with a target to which it was connected, and no alert came.

**Cause:** The name stayed marked as having alerted, because it matched both before and after the change.

**Fix:** The change that gives a watch its first targets frees all its names to alert again.

**Test:** `WatchChangeBarrierTest.aNameThatWasSeenAlertsAgainIfItIsAlreadyConnectedToItsFirstTarget`.

**Cost:** None.
