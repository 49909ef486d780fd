# Feeds watched deleted MISP objects, and left out addresses with ports

**Found by:** an independent test of watches.

**How it showed:** The attributes of a deleted object were watched, and so was one that a reference only quoted. A plain list's `192.0.2.7:443` was left out, and counted.

**Cause:** Every field called `Attribute` was read, whatever it was in. A plain line was never split.

**Fix:** An object's flag counts for its attributes, references are passed over, and a plain line loses its port.

**Test:** `FeedTest.aDeletedObjectAndAQuotedAttributeAreNotWatched` and `aPlainListsPortsAreLeftOff`.

**Cost:** None.
