# `kafka` made dead letters of a leap day's CEF

**Found by:** an independent reading of the senders.

**How it showed:** A syslog date of February 29 was "a date that does not exist".

**Cause:** The command checked messages as of the time 0, so a date without a year fell in 1969.

**Fix:** It checks them as of now.

**Test:** `MessageValidatorTest.aSyslogDateOfALeapDayIsReadOnThatDay`.
