# Watches on groups poll, keep marks, and never hold up a cut

- **Decision:** The active controller polls. A watch on an entity's group compares one lookup with its last alert. A watch on a size lists the largest groups, and keeps one member of each that has alerted. A cut, mute or refresh waits 2.5 s at most for their last check.
- **Stands:** yes, except that a cut or a mute now [waits while the ring keeps up](bugs/a-cut-passes-a-watch-on-groups-after-two-seconds.md).
- **Evidence:** The options are reasoned. The delays are from one run on a busy machine, and the simulation checks the promises.
- **Repeat it:** `experiments/groups-over-time/run.py DIR 3000000 load watch`, and `bin/simulate 9500001 9500060`.

## The problem

A desk could be told only about names that it already suspected. To follow one case, a trial had to list all 20,000 hosts in a watch with a target.
One link that merged two groups then gave 218 posts, and a host that was not on the list joined in silence.

## Where changes come from

| Option | For | Against |
|---|---|---|
| The builder reports merges | No polling | It is on the path of every link, and a replayed era reports again. It cannot say what a cut has split. |
| **Poll the forest** | The ring stays as it is. A pass starts from the committed state, so a failure needs no repair. | An alert waits for the next pass. |

## How a large group alerts only once

Its id cannot say that it has alerted, because that is its smallest fingerprint, and changes as it grows. So the alert's name becomes a *mark*, in the log record that raises the alert.
A pass lists the large groups, and looks up one member of each together with all marks. That lookup has one watermark, so no merge can fall between the two.

- **Marks are fingerprints:** 16 bytes, where a name may have 512.
- **Merged groups keep one mark.** So there are never more marks than large groups. If a cut splits them again, the other part alerts, which is what a desk wants.
- **At 1,000 marks the watch stops, and says `limited`.** The first design let the oldest mark age out. Its group could then have alerted twice without any cut.
- **The listing has a floor.** Without it, every pass would look for the 1,001 largest groups and read a name for each, even if only one had the size.

## The last check before a cut

Watches with targets hold a job back for as long as their check takes. The first plan was to put the new kinds behind the same barrier.
But a listing reads every stage, and on a large forest it may never end within a freeze. One hunter's watch could then keep a cut from freeing full disks.

| Option | A group that passes the size just before a cut | A watch that cannot be checked |
|---|---|---|
| No check | Is missed, and nobody is told | Costs nothing |
| The barrier | Alerts | Stops every cut |
| **2.5 s, then an entry in the audit log** | Alerts, unless that entry says otherwise | Delays a cut by 2.5 s |

The time is below that of the first freeze, and counts from when nothing else holds the switch back. Only the old generation is checked: the next pass finds the splits.
For the same reason, such a watch gives its view no reserve of disk and no rebuild after a failure.

In 60 simulated runs with faults there were 1,711 alerts. Of 607 times that a switch changed a watch's graph, 603 had the check, and 4 were marked in the audit log.

## What it costs

Three nodes of 2 GB shared eight busy cores, with 3.8 million links, 2.7 million entities, and up to 1,000 further links a second. These are 15 alerts each, from the link's acknowledgement to a client that polls every 10 ms:

| Watch | Median | Worst |
|---|--:|--:|
| An entity's group | 80 ms | 163 ms |
| Size 50, with up to 18 such groups | 198 ms | 349 ms |
| Size 5 in a view, with 900 such groups | 296 ms | 478 ms |

A listing is followed by a pause as long as itself, from 250 ms to 10 s. A name that may not alert yet is not looked up at all.
What the passes cost ingest at its peak, and what a listing takes over hundreds of stages, was not measured.

## What went wrong

- **The ordinary question for the largest groups cannot serve.** Fresh questions wait while the rings are frozen, which is just when the last check runs. The listing therefore asks the head as the other watches do.
- **One seed in 40 failed, and the judge was wrong.** Four cuts had taken effect together at watermarks 25 to 28, and it demanded the alerts of 27, a graph that is never served. It now demands those of the watermark before the first.
- **The harness reads replies strictly,** and took the missing `group_of` of an ordinary watch for a fault. The fields cannot be stated as null, because the same record goes to nodes of the last release.
