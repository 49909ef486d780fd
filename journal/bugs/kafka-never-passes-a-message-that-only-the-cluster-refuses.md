# `kafka` never got past a message that only the cluster could not read

**Found by:** an independent test of our own fixes.

**How it showed:** A logon had a name of 495 characters, which was too long with the cluster's name for its realm. Every run ended at that batch.

**Cause:** A node refuses such a batch whole, and the command took every such refusal for a changed mapping.

**Fix:** The command compares the mapping. If that is the same, the message becomes a dead letter, and the rest is sent again under the same sequence.

**Test:** `BatchSenderTest.aMessageThatOnlyTheClusterRefusesIsADeadLetterAndTheRestIsSaved`.
