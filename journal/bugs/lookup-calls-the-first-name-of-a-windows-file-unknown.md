# `lookup` called the first name of a file from Windows unknown

**Found by:** an independent test of the clients.

**How it showed:** A known name came out as unknown, with exit code 1, if a byte order mark preceded it or a space followed it.

**Cause:** The command took each line as it was.

**Fix:** It drops the mark. A name that is unknown with the spaces around it is asked again without them. The first three unknown names get a suggestion.

**Test:** `LookupCommandTest`.
