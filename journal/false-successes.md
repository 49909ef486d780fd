# A command that did nothing useful does not succeed

- **Decision:** `send` judges each input by itself, and fails if one has records but gives no link. Remote addresses are refused as paths, and `watch add` refuses files that are not lists.
- **Stands:** yes.
- **Evidence:** tests. The recipes for Vector and Fluent Bit were only checked against their sources.
- **Repeat it:** `SendOutcomesIT`, `RemotePathsTest`, `NameFilesTest`, and `promtool test rules dist/monitoring/alerts.test.yml`.

**The problem.** A public Windows log of 1,609 records has `@timestamp`, so it passed for ECS. Every record was skipped as `other_kind`, and `send` exited with 0.
`backup --to s3://…` wrote a local folder named `s3:`, and `watch add` watched the lines of a STIX bundle.

## When `send` fails

| Option | Result |
|---|---|
| Fail if the whole run had only unreadable records, as 0.2.1 did | The Windows log passes, because its records are readable. |
| Fail if the whole run saved no link | One good file hides a bad one, and a quiet hour of Zeek fails. |
| Fail for each input without a link | Every Zeek folder fails, because `stats.log` and its like never give links. |
| Call a record unreadable if it has no field of ECS | Not built. It would miss a log in true ECS that holds only kinds that we do not read. |
| **Fail for each input without a link, except readable Zeek logs in a folder or beside an input with links** | Chosen. `--allow-no-links` states any other case. |

The cost is that any JSON log with a `ts` field passes for one of Zeek's, and is excused in a folder.

We first gave `kafka` the option and an exit code too. That was a wrong guess: it ends only by a signal or an error, so it never exits with 0.
It and `send --follow` warn instead. They do not stop, because a first batch of statistics is ordinary.

## Paths and lists

One converter reads every path option, and the paths in `node.conf` use the same check. It looks for `:/`, because Zeek's own file names have colons.

Any text is a valid name, so no rule can be sure that a file is not a list. `watch add` refuses by the content and not by the extension,
which also covers standard input and a saved login page. `--verbatim` overrules it.

## Alerts

`ringstream_refusals_total` has no token, so it cannot tell one sensor that loses everything from many that each lose a little.
The new counter has the token's name as a label. Only names of valid tokens are used, so a stranger cannot add series.
The cost is that any token can read those names in `/metrics`.

## A CSV batch that 0.2.1 left in doubt

`--columns` changes a batch's hash, so such a batch gets 409 after the upgrade if it was saved. Both senders already take that for success.
We killed 0.2.1's `send --follow` and `kafka`, each once with its batch saved and once with it unsaved, upgraded, and started them without and then with `--columns`.
All four ended with exactly their 10 links. But the follower reported a good first line as unreadable, because 0.2.1 had put a line `#no-header` before
the stored batch. The conversion of its state now removes that line.
