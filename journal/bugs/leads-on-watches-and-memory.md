# What became of the leads on watches and memory

Independent tests of watches and of the limits on memory left these suspicions untried. "Read" means that the code was read and nothing was run.

| Lead on watches | Result |
|---|---|
| A watch that gains targets never alerts | [Fixed](watch-that-gains-targets-never-alerts.md) |
| A commit fails while its leader stays, so findings are dropped, or webhooks' offsets are never saved again | No bug (read). `CommitBatcher.finish` ends the active controller after any failed append, and `ControllerReplica.succeed` starts another, with new matchers and a new dispatcher. A request can fail alone only if it changed nothing. |
| A name expires before its link is checked | [Fixed](link-raises-no-alert-if-its-name-expires-before-the-check.md) |
| A failed view leaves its watches suspended for good | [Fixed](watches-in-a-failed-view-lose-their-alerts.md) |
| A watched view that is far behind cannot switch to its new generation | [Fixed](watched-view-that-is-far-behind-holds-up-a-cut.md) |
| A job passes a watched view that has no generation | [Fixed](../watched-views.md) |
| Frequent changes hold off a cut | [Fixed](changes-to-a-watch-hold-off-a-cut-for-as-long-as-they-go-on.md) |
| Networks and suffixes that never match are accepted | [Fixed](watch-accepts-networks-and-suffixes-that-can-never-match.md) |
| Deleted MISP objects are watched, and `1.2.3.4:443` is not | [Fixed](feeds-watch-deleted-objects-and-leave-out-ports.md) |
| A feed leaves out `_x.bad.example` | Left. The command counts it as not watched, and `--name` can add it. |
| Turning `each_neighbor` off and on repeats its alerts | [Fixed](each-neighbor-off-and-on-repeats-alerts.md), unless a cut comes between. |
| Five leads on sites, assets, realms and mappings | They are not about watches, and were not tried with these. |

| Lead on memory | Result |
|---|---|
| A node that missed many taggings fills its heap | [Fixed](node-that-missed-many-taggings-hangs-at-every-start.md) |
| The budget has no share for watches and alerts | [They have one](watches-have-no-share-of-the-memory-budget.md), though the shares add up to more than the heap. |
| Repairs give the other nodes too many replicas | No node is given over 24 any more. |
| With a million alerted pairs, a cut's search is slow, and a feed could restart it for ever | The restarts [are bounded](changes-to-a-watch-hold-off-a-cut-for-as-long-as-they-go-on.md). Its speed was left alone. |
| Views, TLS and slow webhooks together may pass 1g | Not tried. |
| A full heap leaves a node silent for minutes | Not tried. |
| Questions are slow after hundreds of taggings, posts are slow for 999 watches, and taggings are slow beside views | Not tried. They are about speed. |
