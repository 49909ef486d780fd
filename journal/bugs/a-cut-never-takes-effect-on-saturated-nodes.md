# On saturated nodes a cut never takes effect

**Found by** the project's own benchmarks.

**How it showed.** Three nodes shared two cores, and took all the links that they could. A cut stayed at about 80% for the 170 s that the run waited.

**Cause.** Ingest was throttled by the serving ring alone. The cut's generation got less of the cores, and took in links more slowly than they arrived.

**Fix.** If a job's generation has passed the job's scope, and then loses ground over ten seconds, senders get one link for every two that it takes in, until it is level (`controller.CatchUpCredit`).
A cut's predicate applies only within its scope, so a costly one does not slow ingest. A generation that stands still throttles nobody. In the same run, the cut took effect after 52 s. That rule has since [been replaced](../cuts-beside-a-scan.md).

**Test.** `CatchUpCreditTest`.

**Cost.** Meanwhile ingest was about 235,000 links a second, against 320,000.
