# A table's layout is stated, and never guessed

- **Decision:** a table is read by a header of known titles or by the sender's `columns=`, and is otherwise refused.
- **Stands:** yes.
- **Evidence:** reproduced faults, and speed measured on a busy machine.
- **Repeat it:** `TableLayoutTest`, `CsvFormatTest`, `EdgeListFormatTest` and `FormatBenchmark`.

## The problem

Version 0.2.1 promised that CSV without a header would load, so it had to guess whether a first line was a header.
Over twenty entries in [bugs](bugs/README.md) record fixes to CSV, and several of them broke another kind of file.
`Benutzer,Rechner` was still saved as a link, and rows under other unknown titles joined the wrong columns.
Other people's tables showed more faults. `NULL` became a hub, an empty cell made an edge's time an entity,
and times under the title `TimeGenerated` were replaced by the time of arrival.

## The options

| Option | Outcome |
|---|---|
| Guess better. | Rejected. `Benutzer,Rechner` and `alice,laptop` have the same form. |
| Require `columns=` always. | Rejected. Every export and most tools' files already say what their columns are. |
| Take a known header, or else `columns=`. | Chosen. It breaks CSV without a header, whose senders add one option. |
| Accept only an exact repeat as a later header. | Rejected. Joined files with reordered columns would be misread in silence. A later header takes over if it has the same titles or cannot be a row, and a doubtful line stops the table. |
| Let FastCSV read the whole body as a stream. | Rejected after reading its source. It cannot go on after a bad quote, and `send` must find the same ends of records in input that arrives piece by piece. So `CsvQuotes` finds each record, and FastCSV splits it. |
| Refuse every table that has ignored columns and no time. | Rejected, because `src,dst,note` is ordinary. It is refused if such a cell looks like a time, and gets a warning otherwise. |

Words still matter in a few places, such as `NULL`, `Total` and `user host`. They only ever cause a message, and never choose a reading.
The code did not shrink as we had expected: the guessing went, but stated columns, separators and the checks of edge lists took more lines than it had.

`--skip-errors` used to read the lines after an open quote as rows when a file was rotated. That invented links if the writer
had only paused, so it is gone. What remains is a [limit](../docs/promises.md#cases-that-look-alike).

An export can hold a link with up to 516 tags, and a sender may give only 16. Splitting such a link would change the counts, and raising
the limit for everyone would let a sensor make taggings fail. So the higher limit holds only for an exported record that an admin sends.

## Loopback, early times and titles

The rules for loopback and unset clocks first held only for logs. Each test below, except the limit's, failed before its fix.

| Fault | Now | Rejected | Test |
|---|---|---|---|
| Loopback and anonymous names in a table joined strangers. | The other name is linked to itself. | Skipping the row would end the alerts for a domain that is asked for through a local resolver. | `PlaceholdersTest.loopbackAndAnonymousNamesInATableJoinNobody` |
| `links` took the time 0 in silence. | It is saved with a warning. | A refusal would break the promise that a time may be early. | `PlaceholdersTest.anEarlyTimeInTheLinksFormatGetsAWarning` |
| A date in 1970 won over a right time beside it. | The next known title wins, and an unknown one has the row reported. | Taking any later time could take an expiry. | `PlaceholdersTest.anEarlyTimeYieldsToTheNextKnownTitle` |
| A title above numbers or addresses becomes a link. | It is a limit too. Without `--format edges`, `send` refuses such a file. | Refusing the batch (`c5315002`) was a guess. It refused `ann laptop` above `bob 10.0.0.1`, even in the middle of a file, and a shipper would drop that batch. | `EdgeListFormatTest.aBatchMayBeginWithItsOnlyLinkOfPlainNames` |
| A title that has the form of the links below it becomes a link. | It is a limit, as the bytes are the same. | Requiring `columns=` would only have the sender state a second time that there is no header. | `EdgeListFormatTest.twoPlainWordsAboveOthersAreALink` |

A node does not know whether a batch begins a file. So a small batch from a list that mixes plain names with addresses can be refused too, until its sender lists the columns.
The figures below are from before these checks.

## Speed

These are millions of links for each second of CPU time, from bytes to packed chunks, in bodies of 10,000 links. The two versions
ran alternately, three times each, in a small driver like `FormatBenchmark`. The machine was busy, as the unchanged JSON shows.

| Body | 0.2.1 | First version |
|---|---|---|
| CSV with times | 0.71, 0.65, 0.82 | 1.15, 0.91, 1.46 |
| CSV without times | 0.83, 0.61, 0.50 | 1.94, 1.59, 1.70 |
| An export, with every cell quoted | 0.36, 0.34, 0.35 | 0.47, 0.57, 0.45 |
| Edges with times | 1.53, 1.53, 1.39 | 2.11, 1.35, 1.69 |
| Edges without times | 2.89, 2.01, 2.00 | 0.83, 1.04, 0.83 |
| JSON links, unchanged | 4.42, 3.91, 3.37 | 4.20, 3.48, 3.38 |

Edges without times had become much slower, because every address was matched against the pattern for times.
Two changes won back part of that. **Edge lists are still slower than in 0.2.1,** by about 10% with times and 30% without, going by the medians.

| Change | With times | 0.2.1 beside it | Without times | 0.2.1 beside it |
|---|---|---|---|---|
| Addresses and short cells skip the pattern. | 1.05, 1.33, 1.42 | 1.89, 2.00, 1.74 | 1.59, 1.18, 1.35 | 2.57, 1.92, 2.66 |
| Whole seconds skip decimal arithmetic, and numbers skip the lists of words. | 1.40, 1.42, 1.63 | 1.53, 2.15, 1.57 | 1.42, 1.35, 1.97 | 2.07, 1.91, 2.00 |

## What failed

- We saved four small tables again in 178 ways, as spreadsheets and people do. A port written as `22.0` lost its place in the kind, and an empty
  time in an edge list's first line had the whole batch refused. Both are fixed. A garbled protocol still gives the kind `connection`, as it does in logs.
- Lines that end with CR alone, and spaces around names, are still refused, with a message that says so.
- With `--format edges`, a first line of two unknown titles above lines of the same shape is saved as a link. The sender has then stated that there is no header.
