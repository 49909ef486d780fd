# `kafka` read everything again when its offsets were copied to another Kafka cluster

**Found by:** an independent review of the fixes to the senders.

**How it showed:** The mirrored topic has another id, so it passed for one that was created again, and was read from its
start with a warning of lost messages. An offset that the mirror had translated, and so may lag, was used in silence.

**Cause:** The offsets' metadata did not say which Kafka cluster it was of.

**Fix:** It has the cluster's id. An offset of another cluster ends the command with code 2, until the operator has set it.

**Test:** `GroupMemberTest.anOffsetThatWasCopiedFromAnotherKafkaClusterIsRefusedUntilItIsSet` and `anOffsetThatNamesNoClusterStillHolds`.

**Cost:** The metadata is longer. Older metadata is still read.
