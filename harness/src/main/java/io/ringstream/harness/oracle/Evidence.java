package io.ringstream.harness.oracle;

import io.ringstream.api.Link;
import io.ringstream.harness.workload.Batch;
import io.ringstream.harness.workload.Dice;
import io.ringstream.harness.workload.Tag;
import io.ringstream.harness.workload.Workload;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;

/**
 * Picks out the links that paths and alerts have cited, since the oracle cannot remember them all.
 * It may pick a few more, which does no harm.
 */
final class Evidence {
  private static final int BITS = 28;

  private final Workload workload;
  private final BitSet cited = new BitSet();

  Evidence(Workload workload) {
    this.workload = workload;
  }

  void cite(Link link) {
    int src = workload.entity(link.src());
    cited.set(slot(src, workload.entity(link.dst()), link.time().toEpochMilli()));
  }

  boolean mayBeCited(Batch batch, int row) {
    return cited.get(slot(batch.src()[row], batch.dst()[row], batch.millis()[row]));
  }

  Link link(Batch batch, int row, int tags) {
    return withSortedTags(
        new Link(
            workload.name(batch.src()[row]),
            workload.name(batch.dst()[row]),
            Instant.ofEpochMilli(batch.millis()[row]),
            Batch.sensorName(batch.sensor()[row]),
            Tag.texts(tags)));
  }

  /** The contract says nothing about the order of tags. */
  static Link withSortedTags(Link link) {
    List<String> tags = link.tags().stream().sorted().toList();
    return new Link(link.src(), link.dst(), link.time(), link.sensor(), tags);
  }

  private static int slot(int src, int dst, long millis) {
    return (int) (Dice.mix(Dice.mix(((long) src << 32) + dst) + millis) >>> (Long.SIZE - BITS));
  }
}
