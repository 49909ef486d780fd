# A table's row or a link with a local time was skipped, and did not wait for its zone

**Found by:** a review of the known issues.

**How it showed:** A shipper that reads only the status moved on, and `kafka` made dead letters of such rows though its token stated the zone.

**Cause:** A row that was cut short may have lost its zone, so every local time counted as damage.

**Fix:** Such a row waits, unless the time ends the row and earlier rows had whole times. A link waits wherever it would otherwise be skipped. Without `on_error=skip` it still refuses its whole body, which no sender takes for success.

**Test:** `OwnZoneTest`, `StatedZoneTest`.
