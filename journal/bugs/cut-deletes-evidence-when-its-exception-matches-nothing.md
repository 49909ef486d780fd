# A cut deleted evidence when its exception matched nothing

**Found by:** an independent test of the console and the commands.

**How it showed:** `cut --except-tag a,b --yes` deleted the links of both tags. `hold set --newer-than 30d --tag a,b` kept neither, in silence.

**Cause:** A tag may hold a comma, so `a,b` was one tag. `cut` never checked its exceptions, and `hold set` counted only its whole predicate.

**Fix:** `cut` refuses any exception whose tag is on no stored link and in no waiting tagging, which also catches misspellings. That costs a read of the store up to the first such link, and stops a script that names a tag before its first use; `--where` remains for that. Holds, policies, mutes and taggings may concern later links, so they refuse an unused tag only if it has a comma, semicolon or bar. `send` and `kafka` cannot read links, and refuse a comma in `--tag`. Splitting at commas was rejected, since it would delete the links of a tag such as `Doe, J`. A token's `--tag` and prefixes are unchanged, because a slip there refuses batches and loses nothing.

**Test:** `SilentMissesIT` and `LabelsTest`.
