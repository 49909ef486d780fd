# `policy remove` and `hold lift` exited with 0 for a misspelt id

- **Found by:** an independent test of deletion
- **How it showed:** The command did not complain, and the policy went on deleting.
- **Cause:** The commands passed on the idempotent DELETE, which succeeds for any id.
- **Fix:** They look first, and exit with 2 if there was no such id. The libraries and the HTTP interface stay idempotent.
- **Test:** `CommandsIT.removingAPolicyOrAHoldThatDoesNotExistFails`.
