# One message that the token may not send ended `kafka` at every start

**Found by:** an independent review of the clients.

**How it showed:** A message with a sensor or tag outside the token's limits got its batch a 403, and a batch of over
150,000 links could get 413. The batch stayed open, so each start ended on it.

**Cause:** The command sorts messages with the nodes' reader, but does not know the token's limits.

**Fix:** The refusal has the limit that was passed. The command makes dead letters of the messages that pass it, and
sends the rest under the same sequence. If the command's own sensor or tags are at fault, it still ends. A batch of
several messages has 150,000 links at most.

**Test:** `KafkaIT.messagesBeyondTheTokensLimitsAreDeadLettersButTheCommandsOwnSensorEndsIt` and
`PartitionWorkerTest.aBatchHasNoMoreLinksThanEveryTokenMaySend`.

**Cost:** If limits are set while a batch is in doubt, a message may be saved and be a dead letter too.
