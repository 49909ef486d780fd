# `send --follow` took rotations that it had sent for new ones

**Found by:** an independent test of our own fixes.

**How it showed:** It caught up on 48 dated rotations, and was restarted across one more. It then stopped, and asked about the oldest of them.

**Cause:** The list of known files leaves out those that are yet to be sent. It was not made again when they had been sent and closed.

**Fix:** Closing a file renews the list.

**Test:** `UnusualRotationsTest.aRestartGoesOnAfterMoreRotationsWereSentThanStayOpen`.
