# Sixty-four machines, for version 0.3

- **Decision:** None yet.
- **Stands:** open.
- **Evidence:** Not yet measured.
- **Repeat it:** `bin/bench flood`, on several load machines.

## The questions

One machine of 32 cores cannot answer these, since its nodes share a disk, and their messages cross no network.

1. Do homes take a scan on 64 machines at least three times as fast as the staged forest? [The rule](homes.md) names that size, so a smaller cluster cannot decide it.
2. Do the network and the slowest of 64 nodes allow five million links a second? A round of homes waits for every node.
3. With billions of links stored, how long does a weekly cut take there, alone and beside a scan, and do answers stay fresh through the loss of a machine?
