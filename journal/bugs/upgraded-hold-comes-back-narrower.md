# A hold with two meanings came back from a backup with one

**Found by:** an independent reading of the code. The documents had stated it as a limit.

**How it showed:** It was not run on a cluster. A hold whose meaning an upgrade has changed keeps the links of both meanings, but a backup had only its text. So a cut in the restored cluster could drop held links.

**Cause:** The earlier meaning exists only in compiled form.

**Fix:** The backup marks such a hold's text so that it does not compile. A restore by any version then makes it keep every link, names it, and exits with 1. Backups of 0.2.0 to 0.3.0 lack the mark, and an independent test showed that a cut then drops held links. That part is open: a plain backup does not say which version made it.

**Test:** `UpgradedHoldTest`.

**Cost:** An admin must set that hold again after a restore.
