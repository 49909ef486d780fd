# What became of the leads about senders and sources

- **Decision:** fix each lead that loses or misreads a record in silence. Leave those that are already reported.
- **Stands:** yes.
- **Evidence:** each fix of code has a test. The leads that were left were judged by reading the code.
- **Repeat:** `VendorLayoutsTest`, `NamesInLogsTest`, and the tests of `cli.send` and `cli.kafka`.

Independent tests left these suspicions, most of them seen once.

## Fixed

| Lead | Now |
|---|---|
| `kafka` accepts a receipt with unreadable records. | [It stops](bugs/kafka-loses-a-message-that-only-the-node-cannot-read.md). |
| `kafka` makes dead letters of February 29. | [It reads them](bugs/kafka-makes-dead-letters-of-a-leap-day.md). |
| A log that is a hard link cannot be resumed. | [It can](bugs/follow-cannot-resume-a-hard-link.md). |
| A tar archive, or a folder of symbolic links, exits with 0. | [Both are reported](bugs/send-loses-records-of-a-tar-archive-or-a-folder-of-links.md). |
| Two quotes in a table with tabs swallow rows. | [They are counted](bugs/quotes-in-a-table-with-tabs-swallow-rows.md). |
| `2026010109` and `260101090000` are read as counts. | They are unreadable; the first only while its count lies in the future. |
| A cell of tags with commas is one tag in silence. | It gets a warning. It stays one tag, since a tag may have commas. |
| Python's `links([])` lists every link, and `approximate` is the first page's. | `TypeError`; any page sets it. |
| A flow log's own layout is misread in later requests. | [It is unreadable, unless its values fit](bugs/flow-rows-in-another-order-are-misread.md). |
| A flow header with few default columns is not taken. | Every field that the mapping reads counts. |
| `entra` links a nameless user to the application, and misses `Status.ErrorCode`. | It takes the user's id, and reads that field. |
| `cloudtrail` links calls with `invokedBy` and four errors, and misses Identity Center. | Each has a rule. |
| `CEST` and `PDT` are ignored, and the repeated hour is misread. | Six summer zones have their offsets. A winter zone means the second hour. |
| Two spellings of an account give a self-link, and a short name hides an asset. | [Both are mended](bugs/two-spellings-give-a-self-link-and-a-short-name-spoils-a-whole-one.md). |
| A saved batch gets 403 if it is sent again after its token got another site. | [It gets its watermark](bugs/retry-after-a-change-of-site-is-called-unsaved.md). |
| Logstash begins at a file's end, and Vector reads no rotation. | Their configurations in the guide were changed, and not run. |

[Earlier work](records-and-wrappers.md) had ended these: a half-written last line whose writer is visible, Suricata with only `@timestamp`, Fluent Bit's events without names,
CEF's "Connection denied", Splunk's `index`, Logstash's default index, and Windows' translated directions.

## Left, since the record is refused or counted

- CEF whose syslog head a shipper has taken off is unreadable. `@timestamp` may be the time of shipping.
- CEF logons without a word for success count as failed. `outcome` is not read for connections, where "failure" need not mean blocked.
- `send` does not recognise an empty page of Graph or CloudTrail, or a service principal from Log Analytics. It asks for `--format`.
- Okta's event hooks count as one record of another kind, and a call from another AWS account as one without an address.
- Splunk's client for Node hides a refusal from its caller.

## Left open

- Python's `remove_policy`, `lift_hold` and `unwatch` of a misspelt id succeed, as the requests do. `limit` sets only the size of a page.
- An export to a full disk exits with 130. `path --where` does not say that other links may connect the two. Questions take `‹U+202E›` literally.
- `CET` in summer is read as the region. A device may mean either.
- An asset's short name holds at every site, as a host's name does.
- An `Idempotency-Key` that was used again with another body passed for a retry. That [is fixed](bugs/key-with-another-body-passes-for-a-retry.md).
- A realm's reservation stays if its gateway dies. A realm that arrives meanwhile stays whole, with a warning. `realm remove` or `realm set` ends both.
- Logstash with a rollover alias stops before it sends. That was only read.
- The leads about Slack and about S3's listings concern no sender, and were not tried here.

## No fix is possible

- **`copytruncate`.** A line that is written and truncated between two looks is in no file, and leaves no trace. A reader cannot hold the truncation back.
- **A missed rotation with an unknown name.** The file system does not record that a file once had the log's name.
- **syslog-ng's buffers.** No request ever shows that those records existed.
- **A password that is typed as a name, in a logon that succeeds.** Zeek's record of a guest's logon as `Autumn2031` is that of a user of that name. Leaving out names that look like passwords would lose real logons.

## The mappings and their vendors' documents

| Mapping | Compared with | Result |
|---|---|---|
| `vpcflow` | "Flow log records" in AWS's guide to VPC | The columns, their order and `pkt-srcaddr` agree. The default layout is always version 2, and an account may be `unknown`. |
| `cloudtrail` | "CloudTrail userIdentity element" in AWS's guide | `invokedBy` and `onBehalfOf` were missing. The error codes were not checked, since each service has its own. |
| `okta` | The reference of the System Log API | `actor`, `target`, `client` and the values of `outcome.result` agree. The catalogue of event types was not checked. |
| `windows` | Microsoft's pages or samples of 4624, 4768 to 4770, 4778, 5152 and 5156, and Sysmon's schema of event 3 | The fields agree. The page on 5156 calls the source the initiator, while its inbound sample has the server there, so the ports still decide. 4625, 4771, 5157 and Sysmon's 22 were not checked. |
| `cef` | Other readers' copies of the dictionary and of the forms of dates | `outcome` and the forms of dates agree. A copy of ArcSight's chapter on syntax agrees on the header, versions, spaces and escapes, except that we keep `\n` and `\r` as they are. The standard keys agree with Microsoft's table for Sentinel, which lacks `suser`, `c6a2` and `c6a3`. Single vendors' keys and words were not checked. |
| `entra` | Microsoft's documents, when it was written | The two new rules were not checked. |
