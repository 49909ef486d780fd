# A record has no link only if there is proof

**The problem.** Seven scripts lost records whose senders were told of success. In most, "not understood" was counted as "has no link", which no agent hears of.

**The rule.** A record is skipped only if its format and kind are known, and an end is absent. Otherwise it waits, or is unreadable. The status shows what an agent is not told.

## Which format an agent's event has

| Option | Why not, or why |
|---|---|
| The default format always wins | One token often carries Zeek's records and a log of its own. Zeek's would be lost. |
| Stricter guesses alone | Any list of fields meets a log that has them, and the loss stays silent. |
| Count which format finds more of its fields | A shipper's `@timestamp` counts for every format, and a mapping may read just two fields. |
| Try them in order of authority, and keep the first that understands the record (chosen) | A format proves itself by a link, or by a reason such as a failed logon. It costs a second parse for the events that the first does not understand. |

A trial keeps its links and holds back its skips and faults, so nothing has to be undone.

**A wrong first guess:** that Zeek's JSON could be known by a list of fields kept beside the wrappers. Its `reporter.log`, `cluster.log` and `known_hosts.log` have none of their own,
and would have held up every collector of a Zeek cluster. Zeek's reader now decides alone, and knows those three by their whole shape.

**The price.** A record of a Zeek package without `_path` is now unreadable, where it was of another kind. With `_path` or a header, nothing changes.

## What an unknown sender hears

It is assumed to read only the status code. So a missing fact gets 503 for the whole request. An unreadable event cannot get that, since it would block the queue for good.
A 400 would drop its good neighbours, so the request succeeds, and the status names the token and the fault for an hour.

`EveryRecordIsAccountedForTest` sends generated records on six routes, and trusts only the status code and the status. Its first run found that a warning on `/v1/links` reached neither.

## What it costs

This is the least processor time for a record in 250 passes over real logs, in three alternating runs on a busy machine. It includes the new rules for zones and local accounts.

| Log | Before, in µs | After, in µs |
|---|--:|--:|
| Zeek's JSON | 1.32, 1.95, 1.54 | 1.39, 2.30, 1.61 |
| Windows' events, which now give 6% more links | 4.71, 5.34, 5.18 | 5.89, 5.95, 5.57 |

The same Zeek log as a bulk request took 6.1 to 7.3 µs, and was not timed before. The parser of plain links is unchanged.

**Real logs corrected the rule once.** Zeek writes records of Kerberos and NTLM that have only their ends. Without `_path` they were unreadable, so their ports now show their kind.
