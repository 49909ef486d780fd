# A tag that was named like a subcommand tagged nothing, and succeeded

**Found by:** an independent test of the clients.

**How it showed:** `tag --entity NAME list` listed the taggings and exited with 0.

**Cause:** Options that select links were ignored before a subcommand.

**Fix:** They are refused there, and the message says how to give such a tag.

**Test:** `TagCommandTest`.
