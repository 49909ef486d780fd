# A node that was behind left older mutes out of a long list

**Found by:** an independent test of the forest, by reading the code.

**How it showed:** Only in a unit test. A list of mutes that was cut short by its size lacked a mute that still hid links.

**Cause:** The list came from the controller, but the older mutes in force came from the node's own metadata, whatever its age.

**Fix:** The node reads the controller's metadata version after the list, and waits for that version or gives 503.

**Test:** `MuteListTest`.

**Cost:** One more read of the controller for each list of mutes.
