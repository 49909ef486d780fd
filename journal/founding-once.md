# Founding takes a file that the node deletes

- **Decision:** nodes found a cluster only if each has a file `new-cluster`, and living members call those that have lost their metadata.
- **Stands:** yes.
- **Evidence:** reasoned, and shown on real processes.
- **Repeat it:** `ClusterFounderTest`.

## The problem

Three founders with empty disks have the same files on their first day as after the loss of their rack, so they [founded a second cluster](bugs/zone-of-the-founders-returns-empty-and-founds-a-second-cluster.md).

## Options

| Option | Outcome |
|---|---|
| `nodes add` refuses until every `members` setting lists the newcomer | Each added node means editing every machine. Clusters that have grown already stay exposed. |
| Only the calls of living members | A rack can come up before its uplink does. |
| A setting that allows founding | It stays in the file, unless somebody remembers to take it out. |
| A mark beside the settings that forbids founding | Existing procedures would all keep working. But the shipped systemd unit makes that folder read-only, so the installations that follow the guide would have no mark. |
| A command that founds the cluster through the API | It is as safe, but every script that runs `init` and starts the nodes would wait for ever. |
| **A file that allows founding, and the calls** | Chosen. Upgraded clusters have no such file, so they are safe without any step. |

A file beside the settings counts only if the node can delete it. `init` writes that one, and an operator may copy it again to new machines, so a node that relies on it first listens for five seconds.
A file in the data folder was made on the spot, and counts at once. `local start` makes it when no node has metadata, since it sees all the nodes.

A node without the file answers that it would found a cluster with nobody. That needs no new field, and a node of 0.3.0 takes it for a disagreement.

## Limits

Founders that all get the file again, while no living member can reach them, found a second cluster. That is what the operator asks for when restoring a backup under the old settings, so no node can refuse it.
The calls are a new request, so they begin at the second feature level.
