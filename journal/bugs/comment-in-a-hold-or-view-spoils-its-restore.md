# A comment in a hold or a view spoiled its restore

**Found by:** an independent test of backups and restores.

**How it showed:** A retention hold that ended in a comment came back as `true`, and a view that began with one got a new `now`.

**Cause:** The hold was put into brackets on one line. The search for `now` stopped at the first comment or escaped quote, and took a macro's variable for the time.

**Fix:** The bracket goes on a new line, and the search reads past comments and escapes, and leaves such a variable alone.

**Test:** `SettingsRestoreTest.aHoldThatEndsInACommentIsWidenedToo`, `UseOfNowTest`.
