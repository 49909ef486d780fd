# A stated zone overrode the zone that the record gave

**Found by:** an independent test of shippers.

**How it showed:** Under a token that stated `Europe/Oslo`, times in `JST` or `PST`, beside `dtz`, under a syslog head with an offset, or in a column `UtcTime` were saved as Oslo's, up to nine hours off.

**Cause:** The stated zone stood in for every abbreviation that is no zone's id. `dtz` applied to one shape of time, and no reader looked at titles or other fields.

**Fix:** `DeviceTimeParser` takes the record's zone first, from all of these and from ECS's and OCSF's fields. An abbreviation means the stated zone only if that zone has one of its offsets, or if the JDK does not know it. One that means several other zones makes the record unreadable, since no single stated zone could end its wait.

**Test:** `OwnZoneTest`. `ShippedSourcesTest` had expected `CST` to be read as Oslo's time, and now uses `MEZ`.

**Cost:** Only local times and abbreviations take the new steps. The JDK's names are read once, at the first abbreviation.
