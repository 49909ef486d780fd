# A cut deleted evidence when its exception matched nothing

**Found by:** an independent test of the console and the commands.

**How it showed:** `cut --except-tag a,b --yes` deleted the links of both tags. `hold set --newer-than 30d --tag a,b` kept neither, in silence.

**Cause:** A tag may hold a comma, so `a,b` was one tag. `cut` never checked its exceptions, and `hold set` counted only its whole predicate.

**Fix:** Cuts, holds, policies, mutes and taggings refuse a tag with a comma, semicolon or bar, unless a stored link or a waiting tagging has it. `cut` warns of any other unused tag before it asks, which costs a read of the store up to the first link with the tag. It first refused those too, but review showed that this stopped a weekly script whose `--except-tag legal-hold` no link had yet. `send` and `kafka` cannot read links, and refuse a comma in `--tag`. Splitting at commas was rejected, since it would delete the links of a tag such as `Doe, J`. A token's `--tag` and prefixes are unchanged, because a slip there refuses batches and loses nothing.

**Test:** `SilentMissesIT` and `LabelsTest`.
