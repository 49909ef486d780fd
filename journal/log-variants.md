# Logs are read in their less usual forms, and names of nobody join nobody

- **Decision:** Each format lists the fields in which it may have a value. One class then applies the same rules for loopback, anonymous names, times and lists to all formats.
- **Stands:** Yes. It widens the fixes for [unset starts](bugs/unset-start-dates-a-link-1970.md) and [logons from `0.0.0.0`](bugs/logon-from-the-unspecified-address-joins-accounts.md).
- **Evidence:** Before and after, on 19 files of public Zeek, Suricata and Windows logs, and tests.
- **To repeat:** `bin/mvn test -pl server -am -Dtest=LogVariantsTest -Dsurefire.failIfNoSpecifiedTests=false`

## The problem

Records modelled on vendors' samples showed 14 kinds of silent misreading. Anonymous logons and display names joined strangers. ECS records whose
name or account was in another field became connections, which joined all clients of a CDN or a domain controller. A start in 1970 won over a right
timestamp, so a cut by age deleted a link that was seconds old.

## Before and after

The public logs gave 153,088 links before, counting each file once by default and once with all extra links. Now they give 2,137 fewer, and no others.

| Links that went | Count |
|---|---|
| From 152 domains that a resolver blocks, to its answer `0.0.0.0`, with `extra=name-to-address` | 2,135 |
| A DHCP request from `0.0.0.0`, counted in both runs | 2 |

None of those files is in OCSF or in mapped ECS. Their fields were checked against the OCSF schema's user object, the OCSF project's example
mappings, and Elastic's pipeline for Zeek's Kerberos log. That pipeline splits a principal at its first slash, so the anonymous principal arrives as the user
`WELLKNOWN` in the domain `ANONYMOUS/REALM`. A list of anonymous names alone would have missed it.

Two rounds of `FormatBenchmark` on a busy machine showed no change beyond their noise for Zeek, Suricata and OCSF. ECS, which now has many more
fields, fell from 179,000 and 194,000 links a second to 159,000 and 155,000. To make up for that, an IPv4 address is now parsed once instead of twice.
Three more rounds then gave 159,000, 176,000 and 161,000 for version 0.2.1, and 159,000, 155,000 and 157,000 now.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| A domain that is asked for over loopback | It is linked to itself. | Skipping the record would end the alerts for every machine with a local resolver. |
| A record whose only time is before 1974 | It keeps that time, and the reply warns. | The time of arrival is a guess, and loses the order of a capture that counts from zero. |
| Lists of addresses at both ends | The record is unreadable. | Linking all to all invents links if the lists are parallel, and lets one record give 268 million. |
| A Zeek log under another path | The path begins with a known kind, or contains the kind that the fields show. | The fields alone would take any log with a `query` for DNS. |
| A plain user name beside a mail address | The name stays, unless it is a display name. | Always taking the address would rename stored accounts. |
| `destination.domain` with `https` | It is the server's name, except from Sysmon. | Sysmon gets it from a reverse lookup, so its connections would lose their addresses. |
| The client of Sysmon's DNS events | They give no link. | `host.ip` lists addresses that many machines share, such as that of a container bridge. |
