# Reading what sensors send

- **Decision:** a small scanner finds each record before Jackson parses it, so a bad record costs only itself.
- **Stands:** yes.
- **Evidence:** measured alone; the rival was not built.
- **Repeat it:** `FormatBenchmark` and `bin/fuzz`.

## The problem

A body is up to 64 MiB of someone else's bytes, on a node with one core and about 320 MB of heap.
One bad record must be reported with its line, and in logs must cost only itself.

## Find the record first, then parse it

The plain way is one Jackson parser over the whole body. But a parser that has met broken JSON
cannot go on, and has already read past the fault. So a small scanner matches braces to find each
record, and one parser is fed record after record. That gives a bound on a record (1 MiB), the line
on which it begins, and a place to carry on from, inside an array too. The plain way was not built.

The price is a second pass. In a profile of the `links` format at 1.7 million links a second,
finding and checking records took about 25% of the samples, and zstd 20%. Jackson alone, doing
nothing with its tokens, reads the same body at 5.8 to 7.0 million a second. A faster parser for the
common case has [since](cost-of-a-link.md) been put in front of Jackson; the figures here are from before it.

`FormatBenchmark`, pinned to one core of a shared machine with a 320 MB heap; the median of five
rounds, from bytes to packed chunks:

| Format | Bytes a link | Links a second |
|---|---:|---:|
| links | 93 | 1,618,000 |
| links, with RFC 3339 and tags | 112 | 1,158,000 |
| Zeek JSON | 405 | 406,000 |
| Zeek TSV | 140 | 765,000 |
| Zeek TSV with no header | 140 | 471,000 |
| Suricata | 453 | 354,000 |
| OCSF | 383 | 362,000 |
| ECS | 385 | 354,000 |
| CSV | 52 | 1,965,000 |
| edges | 46 | 1,989,000 |

## Hostile bodies

Twenty hand-made bodies of 63 MiB were read on one core with a 64 MB heap: one endless name, endless
nesting, a new key in every record, nothing but broken records, and so on. None ran out of memory.
The slowest took 5.6 s (12.9 million links from DNS answers, with `name-to-address`); four-byte edges
gave 16.5 million links in 2.8 s. A broken record cost about 20 µs and a body has room for 20
million, which is why reading stops after 50,000.

Refusing in time is not enough, though. On a busy machine, 16.8 million four-byte rows of CSV got 503
after 4.5 s, both times that they were sent, and a shipper obeys a 503 for ever. So a body now gets
413 past 4,194,304 rows or links (`cbd68fe`): all that 16 MiB can hold uncompressed, and more than the 3.2
million that 64 MiB of the `links` format can.

- The JDK's `GZIPInputStream` (25) overflows the stack on 100,000 empty members, and returns only the
  first member, with no error, if the second one's header is damaged. Hence `StrictGzipStream`.
- `Instant.parse` takes `24:00:00`, `OffsetDateTime.parse` takes a time with no seconds, both take a
  year of five digits, and both refuse a tenth decimal. None of that is RFC 3339. Hence `TimestampParser`.
- A wrong guess: that Jackson lets an overlong `C1 81` through. Version 2.23 refuses it. The check of
  UTF-8 stays, since the formats that are not JSON need it.

Jazzer (`bin/fuzz`) ran for a minute on each format and a second minute on `links` and Zeek: 2.5
million inputs, and no finding. That is little; longer runs are worth their time.

## Real logs

Each file was also read by a separate Python script that knew only these files' layouts. Every link
agreed, in names, time and order.

| Source | File | Records | Links | Skipped |
|---|---|---:|---:|---|
| ccdcoe/CDMCS | `eve.json` | 312 | 214 | 59 `dns_answer`, 39 `other_kind` |
| brimdata/zed-sample-data | `dns`, TSV | 53,433 | 53,419 | 14 `no_name` |
| | `ntlm`, TSV and JSON alike | 422 | 116 | 216 `failed_logon`, 90 `no_account` |
| | `kerberos`, TSV and JSON alike | 11 | 0 | 11 `failed_logon` |
| SuperCowPowers/zat | `conn`, JSON | 50 | 50 | |
| | `conn`, TSV | 360 | 360 | |
| | `dns`, JSON | 50 | 50 | |
| | `dns`, TSV | 54 | 51 | 3 `no_name` |
| | `kerberos`, JSON | 14 | 8 | 4 `other_kind`, 2 `failed_logon` |

All five TSV files give the same links with their `#` lines removed. The two forms of that `kerberos`
log agree only in giving nothing, as it has no successful logon. Some user names in the `ntlm` log
have a password typed after them, and those become part of an account's name like anything else.

Later, the samples in ocsf/examples, the expected output of the modules of elastic/beats, and most
other logs of brimdata/zed-sample-data were read, and the links looked over by eye. Zeek's `ssl` gave
15,070 links as JSON, as TSV and as bare rows. Two faults showed:

- Winlogbeat gives a logon at the console the source `127.0.0.1` or `::1`, which joined the accounts
  of unrelated machines. Such a logon now has no client.
- Zeek's `loaded_scripts` has no `ts`, so it was refused. It is now `other_kind`.

Suricata 8's DNS, Suricata's logons and Zeek's `http` have met only fixtures written for the tests,
and no real log.

## Accounts

One account appears as `ann/CORP.LOCAL`, `ann/CORP` and `ann/corp.local`. Keeping the realm whole
would split it in two, and dropping the realm would join every domain's `administrator`. The first
label does neither in these logs, where the short names (`JERRY`, `FACTORY`) are the first labels of
the long ones. docs/formats.md says where that rule goes wrong.
