package io.ringstream.harness.bench;

import io.ringstream.api.Status;
import io.ringstream.harness.faults.Role;
import io.ringstream.harness.workload.Workload;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** A node that was lost at that moment, and the cluster as it was just before. */
record Loss(int node, long nanos, Status before) {

  Map<String, Object> figures(ClientStats run, Workload workload) {
    ClientStats after = run.after(nanos);
    var figures = new LinkedHashMap<String, Object>();
    figures.put("node", node);
    figures.put("roles", roles());
    figures.put("its_blocks", itsBlocks());
    figures.put("forest_blocks", blocks(_ -> true));
    figures.put("in_a_cut", before.generations().size() > 1);
    figures.put("lag_links_before", before.lagLinks());
    figures.put("longest_producer_wait_ms", after.longestProducerWaitMillis(workload::producer));
    figures.put("longest_batch_wait_ms", after.longestBatchWaitMillis());
    figures.put("its_tries", after.triesOfSlowestBatch());
    figures.put("ack_max_ms", after.sendToAckMillis(1));
    figures.put("longest_without_fresh_answer_ms", after.longestWithoutFreshAnswerMillis());
    figures.put("send_to_answer_max_ms", after.sendToAnswerMillis(1));
    return figures;
  }

  @Override
  public String toString() {
    return "node %d %s, which held %,d of the forest's %,d blocks"
        .formatted(node, roles(), itsBlocks(), blocks(_ -> true));
  }

  long itsBlocks() {
    return blocks(stage -> stage.host() == node);
  }

  List<Role> roles() {
    return Arrays.stream(Role.values())
        .filter(role -> role != Role.GATEWAY && role.in(before).equals(Optional.of(node)))
        .toList();
  }

  /** In the generation that answers. */
  private long blocks(Predicate<Status.Stage> which) {
    return before.generations().stream()
        .filter(Status.Generation::serving)
        .flatMap(ring -> ring.stages().stream())
        .filter(which)
        .mapToLong(Status.Stage::blocks)
        .sum();
  }
}
