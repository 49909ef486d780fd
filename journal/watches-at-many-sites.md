# A long watch matches sites as links are read

- **Decision:** a list that would gain over 1,000 names at sites gets one flag instead, and the shards then also look each name up without its site. Long watches are read on another loop, and jobs wait for that.
- **Stands:** yes.
- **Evidence:** `WatchedThroughRenamingsTest`, with the real formats and 200 seeds. The cost on the shards was not measured: while some watch has the flag, each distinct name of a chunk is searched for a slash.
- **Repeat it:** `bin/mvn test -pl server -am -Dtest=WatchedThroughRenamingsTest -Dsurefire.failIfNoSpecifiedTests=false`

## The problem

A watch stored each private address again for every site, and the controller worked that out in its round, before it asked whether the names fit.
9,000 addresses at 20 sites held up all senders for up to 90 s. 50,000 at 100 sites filled the heap of one leader after another.

| Option | Verdict |
|---|---|
| Refuse such a watch | Sites also come later, by changes that cannot be refused. |
| Gain `host:10.0.0.5/32` for each address | It doubles the list, and a link of the main network then alerts twice. |
| Gain each name when a link first has it | A scan across all sites would still multiply the list, and each gain rewrites it. |
| Always match at any site | Short watches would lose their alert for each site, and the index for their first search. Watches on groups need whole names. |
| **Names up to 1,000, and a flag beyond** | Chosen. |

With the flag, a watch also matches at sites that it would not have followed. That gives more alerts, never fewer names that match. It also covers the sites that the metadata has no room to note.
Realms can multiply in the same way, so an account gains at most eight by name, and then the pattern `account:ann@corp.*`.

## Off the round

A round reads up to 5,000 watched names itself, so a short watch still follows in the commit that renames. Longer ones, and all if the assets are long, are read on the compiler's loop, one at a time.
The round only applies the result, which still rewrites that watch's list once for each 128 KiB that it gains.
A cut could fall between a renaming and that result, so jobs wait while any watch is unchecked.

## What follows from the real code, and what does not

For a watched machine, its short name, DNS name and account are now resolved by the real `Assets`, under the settings before and after. A realm's name comes from `RealmNames`, and an upgrade's from `LevelRenames`.
We did not run whole records under both settings, as the test does: a watch has names, and no records.

The test found three more misses in 1,500 seeds: an address that had come back from a site, a machine that had been gained at a site and left the assets, and a machine's account whose short realm had two entries.

A sensor that leaves one site for another without `token site`, and an address that the assets take from a machine, are not followed. Nothing tells those from a new branch or another machine, and following them would grow every watch with each day's leases.
