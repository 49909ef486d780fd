# The console took a list of tags for one tag

**Found by:** the project's own review.

**How it showed:** A tagging with `case-7,keep` added that one tag, so a cut that spared `keep` did not spare its links.

**Cause:** Only the command checked for that.

**Fix:** As there, a tag with a comma, a semicolon or a bar is refused unless a stored link has it.

**Test:** `ConsoleListsIT.aTagThatLooksLikeSeveralIsOfferedOnlyIfALinkHasIt`.
