# `send` guessed a wrong format, saved nothing or wrong names, and exited with 0

**Found by:** an independent test of the senders.

**How it showed:** Links that also had `event_type` and `timestamp` were all skipped. An edge list with a comma in
its first name was read as CSV.

**Cause:** The first format that fitted the first record won.

**Fix:** A JSON record with the keys of two formats is not recognised, so `send` asks for `--format`. A row that
fits both CSV and edges is decided by the next row that fits only one.

**Test:** `NoWrongLinksTest.formatIsNotGuessedFromWhatFitsTwo`.
