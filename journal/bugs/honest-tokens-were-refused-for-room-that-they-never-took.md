# Honest tokens were refused for room that they had never taken

- **Found by:** an independent test of [the shares of the last room](../last-room.md). No release had the bug.
- **How it showed:** Another file took a disk to 86%. Two steady tokens were then refused for good after 65,000 links each, which had taken no room to speak of. And a token far within its aging quota was refused at 80%, because an idle second token existed.
- **Cause:** All of the last room that was in use was shared out among the counted tokens, whoever had used it. The shares knew nothing of quotas.
- **Fix:** Room that was once in use beyond all that the counted links could need is left out of the shares. A token that has lately sent less than its quota is left to aging, as promised.
- **Test:** `DiskRoomTest.steadyTokensAreNotRefusedInTheEndForRoomThatSomethingElseTook`, and the test after it.
