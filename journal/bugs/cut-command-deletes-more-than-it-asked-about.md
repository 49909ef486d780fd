# The command `cut` deleted more links than it had asked about

**Found by:** a search for the console's mistake in the commands.

**How it showed:** The command said that 1 link would go. Another 200 matching links arrived while it waited for the answer, and "y" deleted all 201.

**Cause:** After the answer, the command counted again and took its limit from the new count, however large that was.

**Fix:** The limit that the command shows is the limit of the cut. If the count has passed it meanwhile, the command asks again. With `--yes` nobody reads the count, so the limit still follows it.

**Test:** `CommandsIT.cutAsksAgainIfMoreLinksMatchThanItAskedAbout`.

**Cost:** A cut whose links arrive quickly may need a second answer, or `--max-dropped`.
