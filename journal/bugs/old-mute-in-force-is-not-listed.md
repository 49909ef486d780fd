# An old mute that was still in force could be missing from the list of mutes

**Found by:** a review of the console.

**How it showed:** By reading only. After 4 MiB of later mutes, the console and the command would no longer show it, and the console could not lift it.

**Cause:** A list has only the newest jobs that fit into one reply.

**Fix:** The node that answers adds the older mutes that are in force, from its metadata.

**Test:** `JobArchiveReaderTest`.
