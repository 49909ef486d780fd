# A Windows logon got its collector's time

**Found by:** an independent test of shippers.

**How it showed:** NXLog's event 4624 was dated four minutes late, behind the connection that followed it, so an ordered path missed the movement.

**Cause:** A local `EventTime` was passed over in silence for the `@timestamp` after it.

**Fix:** Beside the event's own time, the stamp is not used. The record waits for its zone.

**Test:** `OwnZoneTest`.

**Cost:** Such senders must now state their zone, even if their collector had converted the time rightly.
