# A mute that was ordered again during its lifting got 202, and never took effect

- **Found by:** an independent test of deletion
- **How it showed:** The PUT returned the unmute, which reached `done` with no mute in force.
- **Cause:** An unmute carries its mute's predicate, so it passed for the same job.
- **Fix:** The PUT gets 409 until the lifting has ended, and says so.
- **Test:** `AcceptedJobsTest.aMuteIsRefusedWhileItIsBeingLifted`.
