# The stops of a letter

## The questions

One machine cannot answer these, since its messages cross no network and its nodes share their pauses.

1. On 64 machines a round takes 260 to 440 ms, and [about 200 of them are unexplained](where-the-time-goes.md). At which stops of its critical path are they spent?
2. Do [hubs](hubs.md) beat the grid there, in turns on the same machines?
3. Which order of a node's threads gives the shortest round?

A smaller cluster has neither hubs nor the slowest of 64 machines.
