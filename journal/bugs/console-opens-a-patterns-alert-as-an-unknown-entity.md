# The console opened a pattern's alert as an unknown entity

**Found by:** an independent test of the console and the commands.

**How it showed:** "Show the path" said that no link names `203.0.113.0/24`.

**Cause:** It asked about the pattern, and not about the entity that matched.

**Fix:** It asks about the ends of the alert's link. The pattern itself leads to its search, as does an alert whose link was cut.

**Test:** `ConsoleListsIT`.
