# Nothing warned of a mute or a view that missed a request's site

**Found by:** a review of the known limits.

**How it showed:** While some sensor had no site, a request's `site=` renamed a muted address. Its links counted again, and the status said nothing.

**Cause:** The warning went by the settings in force, and left out the senders that had moved since the mute was ordered.

**Fix:** It now counts every move since the oldest mute or view that reads names. That is only a warning: such a mute or view still misses the new name until somebody adds it.

**Test:** `RenamingGuardTest.statusNamesAMuteThatMissesTheSiteOfARequest`.
