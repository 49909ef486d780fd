# How far the operations guide has been followed

- **Decision:** follow [the guide](../docs/operations.md) word for word on fresh machines, and correct it where it fails.
- **Stands:** yes. These runs were of versions 0.1 and 0.2.
- **Evidence:** tests.
- **Repeat it:** follow the guide from the archive.

At commit `9f2359b`, from the archive, on eight virtual machines: a desk, and nodes of one core. TLS was on.

- **While a sensor sent 8,000 links a second:** adding a node, destroying the machine of the active controller
  and replacing it, two rolling restarts, `check`, an emptied disk, draining and removing a node, and a
  backup. All 3,125,600 links that were sent counted once, and no question went unanswered.
- **At rest:** a backup restored into two nodes with the same summary, a new address, and `trust-disk`
  after a second machine was destroyed.

The guide was corrected where it had failed. Above all, its wait between restarts asked any node, and
twice in four ended 8 to 14 seconds before the restarted one was ready.

The files under `dist/` were tried at `6bd79f7`, on one machine:

- **The systemd unit** ran a cluster of one, under systemd 252 on an emulated Debian 12, with a runtime trimmed by `jlink`.
  It came back with its link after SIGKILL, stopped cleanly, and stayed down after a bad setting. Its memory limit was never reached.
- **The `Containerfile`** was built with Buildah, on Debian and that runtime in place of its base image.
- **The StatefulSet** fits the schemas of the Kubernetes API. Its command ran from that image in three network namespaces,
  with volumes owned as `fsGroup` leaves them and names that resolved late. The cluster was founded, answered both probes,
  and was whole again after a node came back at another address.
- **Prometheus** scraped three nodes as [monitoring.md](../docs/monitoring.md) says, and ran the alerts' rules and the dashboard's queries.

At `8cb5741`, the guide was followed again on one machine, without systemd and with only a few links: the installation with TLS,
adding, replacing, draining and removing a node, a restart, `check`, a backup and its restore, and `trust-disk`. A local cluster of three nodes
was upgraded from version 0.1, and a backup of 0.1 was restored.

**Not run:** Kubernetes, a container engine or the real base image; Grafana; and `scp`, for which another way of copying stood in.
