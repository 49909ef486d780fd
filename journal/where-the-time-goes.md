# Where the time goes on 64 machines

## The questions

One machine cannot answer these, since its nodes share a disk and their pauses, and their messages cross no network.

1. In a scan of 900,000 links a second, alone and beside a cut and a machine's loss, how far is an answer's time from the least that these machines could need?
2. Are the machines computing, sending, on disk or waiting meanwhile, and which of them do the others wait for?
3. How long is the tail of each step of a cut?
4. Do the changes that those figures lead to gain on real machines what they gain on one?
