# After an upgrade, `send --follow` sent a file with long lines again

**Superseded:** [a followed file is now known by its hash](../following.md), and that entry names the present tests.

**Found by:** an independent test of the fix for long headers, which had caused it.

**How it showed:** A file that had been sent and compressed was sent again at the next rotation: 240 links for 140 records.

**Cause:** The state had the hash of its first 4,096 bytes, and the command now compared more.

**Fix:** Such a hash still counts, unless an open file begins with the same bytes.

**Test:** `FollowUpgradeTest`.

**Cost:** Under a CSV header of over 4 KiB the old hash says nothing, so such a file can still be sent once more. No release has written such a state.
