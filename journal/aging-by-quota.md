# Aging goes by a quota, never by the disk

- **Decision:** a link goes only if it is past the retention, nothing spares it, and its own token has a stated quota of links that arrived later. The disks decide when the cut runs and who is refused, never what goes.
- **Stands:** yes. It replaces [trimming the largest senders](aging-by-sender.md) and [the recognition of floods](floods-spare-others.md).
- **Evidence:** tests, and the loss reproduced on real processes. The rival designs were only reasoned about, and nothing was timed.
- **Repeat it:** `bin/mvn test -pl server -am -Dtest='AgingPlannerTest,PolicyRunnerTest' -Dsurefire.failIfNoSpecifiedTests=false`, and `PoliciesIT`.

## The problem

Aging cut when a disk passed a threshold, and kept a share of all links. So whatever filled a disk deleted links: another program's file, a member that was away, a smaller node, a shared disk, or another token's flood.
Each fix added a guess about why the disk was full, with a time after which it gave up: a day for foreign files, six hours for a member, "three bursts" for floods.
One restart erased the first guess, and half of a store that took under 1% of its disk was deleted.

## The options

| Option | Verdict |
|---|---|
| Store the guesses, so that they outlast a restart | It ends one trigger of five. The others come when a guess expires, and it must expire, or aging never runs. |
| Compare the node's own bytes with a stated size | Foreign files no longer count. But an absent member's replicas and a flood still delete other tokens' links. |
| Only by age | A schedule does that already. It puts no bound on a token. |
| A quota of bytes for each token | Segments mix senders and are compressed, and the forest is shared. A sender's bytes would be a guess. |
| **A quota of links for each token** | Chosen. An admin must state a size, and quotas may not fit the disks, so the status estimates that. |

## Finding the border

The cut needs, for each token, a time since which a whole quota has arrived. The old sample could err either way, so the cut carried a limit on what it might drop. Counts are now exact, and the limit is gone.

| Periods of the count | Entries for a token with a year of links | Kept in excess |
|---|---|---|
| Seconds | 31 million | None |
| Hours | 8,760 | An hour. With a short retention, a flood cannot be trimmed within its hour. |
| A second pass over the border's hour | 8,760 and 3,600 | None, but every link is read twice. |
| **Growing with the distance from the retention, 64 to each doubling** | About 1,300 | A 64th of that distance |

The first idea measured the distance from now. With a retention of 30 days, the periods at its edge were then up to 11 hours long, and that edge is where a flood is trimmed.

## Refusing

The runner beside the active controller names the tokens each second, and the controller hands them to the shards' leaders with their credit. Nothing is stored: after an election the new runner counts again, which costs time and no link.
A token is named only by a count that follows a cut, or that finds no cut worth ordering. Otherwise a steady token that sends over a quarter of its quota in a day would be refused just before its daily cut.
Only links that the retention, a hold or a tag keeps count against a token, or those that have become droppable since a done cut. [Counting all links refused steady tokens](bugs/aging-refuses-a-steady-token.md).
So links that stay only for the rounding are not charged. A token whose import lay in one period could otherwise never send the links that displace it.

Cancelling aging's cut after *any* other cut would be exact, but a frequent small schedule would starve it. The bound is a thousandth of the smallest quota.

## The upgrade

The plan was to retire `threshold` and `keep`. But a node that goes back to 0.3.1 would read the missing shares as 0, and cut at once to keep nothing. So they stay in the record, unused.
Likewise a replica declines the count of an old controller, since a reply without its samples would pass for an empty shard.
A quota cannot be stored before the finalize, so the finalize does not wait for one. The policy pauses, and the status and the `upgrade` command name it.

## What stays

A flood within the retention is [refused from a part of the count](bugs/fast-flood-stops-steady-senders.md). One that a cut can trim is still refused only after that cut, as the rule says. With a retention near zero, it can fill the disk meanwhile.
