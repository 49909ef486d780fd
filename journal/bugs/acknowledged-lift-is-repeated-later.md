# A DELETE that got 200 was carried out again later, and lifted a newer hold

- **Found by:** an independent test of deletion
- **How it showed:** One connection between nodes was delayed by 4 s. The node sent the DELETE again and replied 200. The hold was
  set anew, the first copy arrived, and a cut dropped the held links.
- **Cause:** A node repeats requests to the controller as idempotent, but a lift is not idempotent across a later PUT.
- **Fix:** Both copies carry one [fencing token](late-request-undoes-newer-hold.md), and the later PUT a higher one.
- **Test:** `ChangeFenceTest.aSecondCopyOfALiftDoesNotLiftTheNewerHold`.
