# A search for an IPv6 network missed some spellings of its addresses

**Found by:** an independent test of answers.

**How it showed:** `64:ff9b::/96` did not find `host:64:ff9b::10.1.2.3`, and said `complete: true`. Mapped addresses, zones, the prefix `ip:`,
`*.2.10`, and a suffix with U+2028 were missed in the same way.

**Cause:** A name had one second key in the index, and a dotted quad at its end made that an IPv4 key. Java also turns a mapped address into four bytes.

**Fix:** A name has a key for each family that it belongs to. A search for an IPv4 network also reads the range that maps it, and the reverse.
A suffix that could end an IPv4 address reads the IPv4 keys, and filters them.

**Test:** `TightBudgetTest.anAddressIsFoundHoweverItIsSpelled`, and `LinkIndexTest.aRunOfVersionOneIsSoundButIsBuiltAgain`.

**Cost:** The index's files have version 2. A node that is upgraded from 0.2.0 builds its index again, at about 4 µs a link. Until then, questions
about links scan the store, so they are slower and may be incomplete.
