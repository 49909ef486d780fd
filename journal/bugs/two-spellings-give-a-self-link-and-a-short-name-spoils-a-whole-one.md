# Two spellings of an account gave a self-link, and a short name hid an asset

**Found by:** an independent test of watches.

**How it showed:** A mapping linked `CORP\ann` to `ann@corp.example`. The asset `nas` was no longer found once `nas.lab.example` was listed.

**Cause:** The ends were compared before their realms were shortened. Whole and short names had equal rank.

**Fix:** The ends are compared as they are saved, and a whole name wins.

**Test:** `NamesInLogsTest.twoSpellingsOfOneAccountGiveNoLink` and `anAssetsWholeNameWinsOverTheShortNameOfAnother`.
