# A repair under heavy load once interrupted fresh answers (open)

**Found by** the project's own fault tests.

**How it showed.** On machines of two cores, `replace-after` ran out during a cut, and the empty machine joined three seconds later. Four outages of 3 to 10 s took 22 of the next 25 s.

**Cause.** Not found. Two later runs of the same story had no gap over 2.5 s. Replicas moved away and back within seconds in that run, which could [cost a node its new log](node-deletes-the-log-of-a-group-that-it-has-rejoined.md),
and [a slow node could cause a loop of ring epochs](stages-go-back-to-a-slow-node-in-a-loop-of-ring-epochs.md). Both are fixed, but nothing shows that either was the cause.

**Fix.** None. The next step is to repeat it on machines of their own, and to keep the logs.

**Test.** None, because it has not been repeated.
