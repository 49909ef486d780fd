# An alert's path is sought when it is shown

An alert that says only that two names are connected makes no ticket. But no link may enter the controller's log, since a cut could not erase it there.

Storing the addresses of a path's links would make each alert wait for a search, so it was not built. A node asks for a fresh path when it shows or posts the alert.
The path is thus of the graph as it is then, and not as of the alert's watermark.

One cold node on an overloaded machine held 60,000 links among 20,000 names:

| | Time |
|---|---|
| Reading 997 alerts without paths, twice | 0.02 and 0.06 s |
| The same with paths, once; all were found | 46 s |
| From one alert to its post, with a path of five links | 0.4 s |
| Posting a burst of 996, of which 10 had a path | 3.6 s |

A path costs about a thousand times as much as its alert, so readers must ask for it. A post waits only until its alert is a second old.
A limit for each post would have added up over a backlog.

Large graphs were not measured. The next step is one search from the target for all alerts of a page.
