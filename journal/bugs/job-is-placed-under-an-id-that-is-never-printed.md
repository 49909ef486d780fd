# A command that exited with 3 had placed a job under an id that it never printed

- **Found by:** an independent test of deletion
- **How it showed:** The replies to `mute` were lost. Trying again made a second mute, and lifting that one left the first in
  force.
- **Cause:** The command made the id up, and printed it only after a reply.
- **Fix:** If the order is in doubt, `cut`, `mute` and `tag` print the id, and say to try again with `--id`.
- **Test:** `JobCommandTest.anOrderThatIsInDoubtNamesItsId`.
