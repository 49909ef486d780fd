# Removing a watch on a group, or a cut, lost the alert that was waiting

- **Found by:** an independent test of watches.
- **How it showed:** A watched group grew from 2 to 52 within a minute of its last alert, and the watch was then moved or removed. No alert ever came, and the audit log said nothing. A cut in that minute hid a growth in the same way.
- **Cause:** A name that may not alert yet is not looked up, but the pass still counted as a check of it.
- **Fix:** A watch is *settled* at a watermark only if a pass left none of its names out. A change that narrows the watch, and a cut, wait for that, and end the rest of the watches concerned.
- **The trade:** Such an alert comes sooner than `every_seconds` after the last. Waiting out the rest instead could hold a cut for a week. Mutes and refreshes end no rest, since they delete nothing and a view may be refreshed every minute.
- **Test:** `GroupWatchesIT.anAlertThatWaitsComesEarlyBeforeACutAndBeforeItsWatchIsRemoved`. The simulation's judge now demands that alert before every cut. It allows an early one only while a cut is under way or the watch is being removed.
