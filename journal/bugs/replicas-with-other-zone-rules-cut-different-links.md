# Replicas with different time zone rules cut different links

- **Found by:** an independent test of deletion
- **How it showed:** One node of three had an older `tzdb.dat`. After the cut `time.getHours("Europe/Chisinau") == 2` was purged,
  that node still listed the links.
- **Cause:** The formula carried the zone's name, and each replica looked up its own rules.
- **Fix:** The node that compiles a predicate copies the zone's offsets into the formula (`ZoneOffsets`). A job that was stored by
  an earlier release has none, and still goes by each node's rules.
- **Test:** `TimeZoneTest`.
- **Cost:** A new field in stored formulas, which earlier releases refuse. A named zone adds about 1 KB to a job for each use.
