# The controller pulls steps from the builder's notes, and no era retires before it has

- **Decision:** a builder notes what each bundle did to groups. The active controller has the stage fold those notes between two positions, and commits the result as a step. An era retires only once the feed has passed it, and a new ring epoch ends a round where the feed stands.
- **Stands:** yes.
- **Evidence:** the simulation and tests on real processes. The rivals were reasoned about.
- **Repeat it:** `ChangesThroughLossTest`, `ChangesIT`, and any seeds of `bin/simulate`.
