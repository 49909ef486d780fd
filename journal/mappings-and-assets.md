# Mappings, assets and agents

- **Decision:** a mapping's CEL is compiled to closures over the slots that the built-in formats already use. Assets rename entities as links arrive. Both live in the metadata.
- **Stands:** yes.
- **Evidence:** measured against the built-in formats. The rival designs were only reasoned about.
- **Repeat:** `FormatBenchmark` in `harness`, and `bin/fuzz windows mapping bulk`.

## The problem

Of 18 common sources beyond Zeek and Suricata, none loaded. The Windows events of an emulated intrusion (APT29, from OTRF's Security-Datasets) gave no link.
After a conversion by hand, one workstation was six entities.

## Evaluating a mapping

The roofline is a built-in format on the same bytes: the JSON scan, the names and the packing are the same work. The target was half of it.

| Option | Verdict |
|---|---|
| A Java class for each source | Users could neither add a source nor correct a vendor's words. |
| CEL's own runtime, on a tree of each record | It builds every field, though a Windows event has about 45 and a rule needs a few. Not built. |
| CEL's parser, with closures over `LogSchema` | Chosen. Only the named fields are read, and a variable is computed only if a rule needs it. The price is that every field is text. |

Thousands of links for each second of one thread's CPU, on the benchmark's samples. The formats took turns in one JVM, on busy cores.

| Format | Median of 5 | Range |
|---|--:|---|
| `ecs`, on Winlogbeat's ticket events | 353 | 255 to 367 |
| `windows`, on the same bytes | 267 | 196 to 280 |
| `zeek` as JSON | 403 | 341 to 413 |
| `okta` | 421 | 379 to 424 |
| `cloudtrail` | 462 | 408 to 470 |
| `zeek` as TSV | 748 | 568 to 770 |
| `vpcflow` | 561 | 557 to 586 |
| `cef` | 407 | 376 to 423 |

Only the first pair reads equal records: the largest mapping has 76% of the built-in speed.

## One machine, one entity

Renaming at each question would let a late list repair old links, but every change of the list would then rebuild the forest. Renaming on arrival leaves the forest alone.

The real events overturned two first guesses. Sysmon's `SourceIp` is not always the client: for inbound UDP it is the local end, or a broadcast address, and for inbound TCP the remote one.
So only outbound events say which address a computer has. And once `PC1$` is its machine, every member logs on to the domain controller, which gives a path of two logons
between any two machines. Those logons therefore have a kind of their own. The 1,609 events give 2,010 links, and the path of logons from SCRANTON to NASHUA goes through pbeesly.

The metadata was the one place that every node already has, through restarts, with revisions and an audit. It is sent whole, so the files are compressed and limited to 400 KiB.
A list of 50,000 random names loaded in 0.6 to 0.9 s, and the first batch after it waited 0.5 s for its index.

## Retries

The hash has only what the client sent. That is not enough if the mapping now refuses the body, or is gone, because the batch then never reaches its shard.
Saving an empty batch in its place would mark an unsaved batch as saved. So the gateway finishes the hash, and asks the shard without saving.

## Agents

Many agents cannot add a query, and mix sources in one request. Each event therefore finds its own format, and runs of one format go to the usual parsers, one event a line.
rsyslog delivered 247 of 247 links, and Elastic's Python client 2,010 of 2,010. Apache Camel's Splunk client refused our token before it connected, because that is no UUID.

## Next

Keep the assets outside the metadata and inside `MemoryBudget`, so that DHCP leases can feed them. Run real Beats, and a real client of the collector.
