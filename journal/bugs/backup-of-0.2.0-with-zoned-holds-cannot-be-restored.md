# A sound backup with many holds that name a time zone could not be restored

**Found by:** an independent test of the operator's tools.

**How it showed:** A backup had 60 holds that 0.2.0 accepted. `restore` stopped at the 48th, with no link restored.

**Cause:** A predicate now carries its time zone's rules, which count against the holds' total size. `restore` outlasted a hold that did not compile, but not one that did not fit.

**Fix:** Such a hold keeps every link until it is set again. `restore` names it, goes on, and exits with 1. The rules of time zones [no longer count](upgrade-with-zoned-holds-stops-every-cut-in-silence.md), so those 60 holds fit.

**Test:** `BackupIT.aHoldThatNoLongerFitsKeepsNoLinkOut`.
