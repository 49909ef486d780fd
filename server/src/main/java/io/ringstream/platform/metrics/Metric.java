package io.ringstream.platform.metrics;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Every metric. Those named for the cluster, its ring or its cuts read alike on all nodes. */
public enum Metric {
  REQUESTS_TOTAL("Requests that this node has served.", "route"),
  REFUSALS_TOTAL("Requests that this node has refused.", "code"),
  BATCHES_TOTAL(
      "Batches that this node has answered. The outcome is saved, or the code of the refusal.",
      "token",
      "outcome"),
  ACKNOWLEDGEMENT_SECONDS("The time from a batch's first byte to its acknowledgement."),
  ACKNOWLEDGEMENT_PHASE_SECONDS("The parts of that time.", "phase"),
  QUESTION_SECONDS("The time from a question's first byte to its answer.", "route"),
  STALE_ANSWERS_TOTAL("Answers that this node has marked stale."),
  UNLOGGED_QUESTIONS_TOTAL("Questions that this node could not write to its question log."),
  LINKS_ACKNOWLEDGED_TOTAL("Links in the batches that this node has acknowledged, retries too."),
  RECORDS_SKIPPED_TOTAL("Records in those batches that gave no link.", "reason"),
  PEER_SENT_REQUESTS_TOTAL("This node's answered requests to other nodes.", "kind"),
  PEER_SENT_BYTES_TOTAL("Bodies of those requests.", "kind", "peer"),
  PEER_RECEIVED_BYTES_TOTAL("Bodies of the replies to those requests.", "kind", "peer"),
  PEER_RELAYED_REQUESTS_TOTAL(
      "Requests that this node has sent through a third, because the direct connection is broken."),
  LINKS_ENTERED_TOTAL(
      "Links that this node's heads have put into a ring: those that the directory did not drop."),
  QUESTION_PHASE_SECONDS(
      "The time that questions spent in each phase at this node's heads.", "phase"),
  ROUND_PHASE_SECONDS(
      "The time of the serving forest's rounds, if this node is its head, and of their phases.",
      "phase"),
  ROUNDS_REPEATED_TOTAL("Rounds that this node's heads have begun again without a late node."),
  ROUNDS_HELD_UP_TOTAL("Those rounds, by the node for which they waited last.", "node"),
  ROUNDS_HELD_UP_SECONDS_TOTAL("How long they waited for that node alone.", "node"),
  ERA_WAIT_SECONDS_TOTAL(
      "How long the rounds of this node's heads waited for eras to end or retire."),
  INDEX_LAG_LINKS("Links in this node's replicas that are not indexed, which questions must scan."),
  PRODUCER_FILL_RATIO(
      "The share of its limit of producer names that this node's fullest shard has used."),
  PRODUCER_DISK_BYTES("The size of the files in which this node's replicas remember producers."),
  BACKUP_POLICIES_OVERDUE(
      "Backup policies whose last good backup is over one and a half periods old."),
  BACKUP_LAST_SUCCESS_TIMESTAMP_SECONDS(
      "When the newest finished backup in a store began, or 0 if there is none."),
  CONTROLLER_REACHABLE(
      "1 if this node hears from the controller. If not, it leaves out all metrics below."),
  DISK_FILL_RATIO(
      "The share of this node's disk, or of its disk-limit, that is used or kept for a cut."),
  DISK_UNTIL_FULL_SECONDS("When that will be 1, at the pace of the last hour."),
  PROBE_DELAY_SECONDS(
      "How long this node waits for a sync, for a round trip, and each second for the CPU.",
      "resource"),
  SLOW(
      "1 if work is kept away from this node because it lags in that resource.",
      "node",
      "resource"),
  CLUSTER_HEALTHY("1 if every member is up and everything has all its replicas."),
  CLUSTER_NODES("The members that are up, and that are down.", "state"),
  CLUSTER_WATERMARK("The newest watermark."),
  CLUSTER_LINKS_SAVED_TOTAL("All links ever saved, dropped ones too."),
  CLUSTER_THROTTLED("1 while senders are slowed to the ring's pace."),
  CLUSTER_REPLICAS_MISSING("Replicas of shards that are away or incomplete."),
  CLUSTER_SHARDS_LEADERLESS("Shards that take no links, for want of a leader."),
  RING_STATE("1 for the state that the answering ring is in.", "state"),
  RING_LAG_LINKS("Links that are saved and that the ring has yet to take in."),
  RING_LAG_SECONDS("The age of the oldest of those links, or 0."),
  RING_STAGES("The stages that the answering ring has in memory."),
  FOREST_RETIRED_STAGES("The stages of the answering forest that are on disk."),
  FOREST_ENTITIES("The entities of the answering forest, in memory and on disk.", "place"),
  FOREST_DISK_BYTES("The size of the answering forest on disk, all replicas together."),
  FOREST_REPLICAS_MISSING("Replicas of the directory's partitions that are away or incomplete."),
  VIEWS("The views, by the state that they are in.", "state"),
  VIEW_LAG_LINKS("Links that are saved and that a ready view has yet to look at.", "view"),
  VIEW_ENTITIES("The entities of a ready view.", "view"),
  VIEW_DISK_BYTES("The size of a view on disk, all replicas together.", "view"),
  POLICIES_WAITING("Policies that delete nothing until an admin acts. The status says how."),
  CUTS(
      "The cuts ever ordered (of many thousands, the newest), by the state that they are in.",
      "state"),
  CUTS_UNPURGED("Cuts that are done, and whose links are still on some disk."),
  CUT_PROGRESS_RATIO("The share of the links that the running cut has gone through, or 0."),
  CUT_REMAINING_SECONDS("How long the running cut still needs, or 0.");

  private final String help;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> labels;

  Metric(String help, String... labels) {
    this.help = help;
    this.labels = List.of(labels);
  }

  /** As Prometheus knows it. */
  public String fullName() {
    return "ringstream_" + spell(this);
  }

  String help() {
    return help;
  }

  String[] labelNames() {
    return labels.toArray(String[]::new);
  }

  static String[] spellAll(Object[] labels) {
    var values = new String[labels.length];
    Arrays.setAll(values, i -> spell(labels[i]));
    return values;
  }

  private static String spell(Object label) {
    return label instanceof Enum<?> constant
        ? constant.name().toLowerCase(Locale.ROOT)
        : label.toString();
  }
}
