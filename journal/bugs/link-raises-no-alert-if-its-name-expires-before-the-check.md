# A link raised no alert if its name expired before the watch was checked

**Found by:** an independent test of watches, by reading.

**How it showed:** A link was acknowledged while its name was valid. If an outage or a view's build delayed the check beyond the expiry, no alert came.

**Cause:** Both kinds of watch compared the expiry with the time of the check.

**Fix:** An expiry is treated like the removal of a name. `WatchExpiries` notes the watermark when one falls due, and commits it once the watch has been checked that far. The watch stores how far its expiries have taken effect, so a new leader goes on from there. Judging each link by its own time of arrival would not do for watches with targets: the forest does not know when a connection arose.

The first version let an expiry lapse while the time was in doubt. On real processes, a restart within a minute of an expiry then raised an alert for a later link. A committed expiry now stands unless the clock is put back.

**Test:** `WatchExpiriesTest`.

**Cost:** A link that arrives between the expiry and the end of that check may alert. One new stored field and one new record, so the fix takes effect after `upgrade finalize`.
