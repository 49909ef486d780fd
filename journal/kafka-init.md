# Where a Kafka group begins

- **Decision:** a group without offsets in a topic ends with code 2. `kafka --init earliest|latest` commits the first offsets and ends.
- **Stands:** yes.
- **Evidence:** tests, on a real broker too.
- **Repeat it:** `GroupMemberTest.aGroupThatKafkaHasForgottenDoesNotBeginAgain` and `KafkaIT.aNewGroupReadsNothingUntilInitSaysWhereItBegins`.

**The problem.** Kafka forgets the offsets of a group that stays away, and then nothing in Kafka tells it from a new one.
Reading from the beginning is right for a new group, and counts every message twice for a forgotten one.

| Option | Result |
|---|---|
| Remember offsets on the machine, and judge by the age of the oldest message, as 0.2.1 did | A test showed it reading a topic again on a new machine, when offsets had expired within a week. |
| Require `auto.offset.reset` for the first start | It stays in a service's settings, and then applies to the forgotten group too. |
| A separate run that commits offsets and ends | Chosen. It also ends with code 2 if the group has offsets, so a script that runs it at every start fails early. |

A partition without an offset counts as added if partition 0 has one, since `--init` commits all partitions together.

**What it costs.** Every first start takes one more command, and so does a topic that was created again while the command was
stopped. To begin at a time, as `by_duration` did, set the offsets with `kafka-consumer-groups`.
