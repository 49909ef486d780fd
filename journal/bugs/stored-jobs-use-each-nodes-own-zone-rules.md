# The jobs that 0.2.0 had stored still used each node's own rules for a time zone

- **Found by:** the review of [the fix for time zones](replicas-with-other-zone-rules-cut-different-links.md)
- **How it showed:** A mute or an unpurged cut of 0.2.0 with `time.getHours("Europe/Paris")` selected other links on a node whose Java had other rules.
- **Cause:** Only new formulas carried their zone's rules, and a stored job is never rewritten.
- **Fix:** At the upgrade, the controller commits its own rules of the zones that stored jobs name, up to 32. Replicas put them into those formulas as they read
  (`ZonePinner`), and purge nothing until they have them. Holds and policies are stored as text, so their cuts carry the rules already.
- **Test:** `UpgradedJobsTest.aJobWithANamedZoneMeansTheSameOnEveryNode`
- **Cost:** The metadata has a new stored field, `inheritedZones`.

**Superseded** in 0.3 by [the one-time migration](../migration.md), which says what holds now.
