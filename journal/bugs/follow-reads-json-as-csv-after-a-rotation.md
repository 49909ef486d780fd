# `send --follow` read a JSON log as CSV after a rotation, and dropped every record in silence

**Found by:** an independent test of the senders.

**How it showed:** A truncation fell inside a line. None of the next 5,000 records was saved, and nothing was
printed while the command ran.

**Cause:** The format was guessed anew for each file, here from half a line. Problems were shown only at the end.

**Fix:** The format is decided once, and is stored with the place. Half a line of JSON fits no format. With
`--follow`, problems are printed at once.

**Test:** `LogReaderTest.formatOutlastsARotationAmidALine`.
