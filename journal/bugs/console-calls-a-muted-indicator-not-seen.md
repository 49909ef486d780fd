# The console called an indicator "not seen" if all its links were muted

**Found by:** an independent review of the clients.

**How it showed:** A pasted domain whose only link was muted got the badge "not seen".

**Cause:** The list is looked up in the groups, which leave muted links out.

**Fix:** While a mute is in force, the badge says "no unmuted link", and a warning names the mutes and the command that shows their links.

**Test:** `ConsoleTruthIT.anIndicatorWhoseLinksAreMutedIsNotCalledUnseen`.
