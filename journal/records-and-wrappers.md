# Records and wrappers

- **Decision:** each event of an agent is opened and parsed by itself. Only a header passes on, within its own file.
- **Stands:** yes.
- **Evidence:** before and after, on the requests that showed the bugs. Speed was not measured.
- **Repeat:** `RecordAccountingTest`, `MessageValidatorTest` and `AgentEventsTest`.

Events used to be joined into runs of one format. State leaked within a run and was lost between runs, and a wrapper was opened only in two special cases.

| Question | Chosen | Rejected |
|---|---|---|
| What carries state? | A `FormatReader` for each stream that has shown a header, up to 1,000 in a request | Headers kept between requests: the next request may go to another node. |
| Record or wrapper? | An object with a line in a known field is a wrapper, unless it is a record by its own keys | Knowing each shipper by name, which was the bug. Always opening `message`: Windows events and ECS have one of their own. |
| The same, for a stored mapping | Whichever has more of the fields that the mapping reads | A new key in mappings, which would leave the default wrong. |
| A cut list of records | An object that begins a line is a new list if its head says so | Starting afresh at each line, which breaks indented files and lists with a record on each line. |

The property test makes logs with cut and stray lines, sends them in six ways, and compares the links and counts with what it wrote. It found two more faults:
`send` counted `[warn] …` as two records, and `--follow` held a whole line back after a list that was cut at a comma.

Two limits remain. JSON may span lines, so damaged lines that follow each other may count as one unreadable record.
And `send` still finds the ends of records with its own `JsonNesting`, since it is fed bytes where a node pulls them; the test keeps the two in step.
