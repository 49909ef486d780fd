# A mapping took an address that it could not read for a missing one

**Found by:** an independent test of shippers.

**How it showed:** CEF with `src=[2001:db8::7]` or `src=10.0.0.1:50000` got success and gave no link. So did CEF with quotes around addresses or tabs between keys, and Entra's key `IpAddress`.

**Cause:** `address()` gave the empty text for anything that was no bare address.

**Fix:** Those forms are read. For any other text the scope remembers the fault, through variables too, and `first()` forgets it if a later choice has a value. A record that so loses all its links is unreadable, and one that loses some has a warning.

**Test:** `NoSilentDropsTest`.

**Cost:** One flag for each variable. Bare addresses take the same path as before. Mappings read the new forms from feature level 4 on, and report them until then.
