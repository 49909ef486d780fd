package io.ringstream.shard;

import io.ringstream.forest.Bundle;
import io.ringstream.forest.Sieve;
import io.ringstream.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's two sieves, one for each generation, and whose links each of them holds.
 *
 * <p>A head asks for links from some position only once it has put all before it into the ring. So
 * a sieve that holds nothing from that position on is right, whatever was lost or repeated before.
 */
final class Sieves {
  /** A node that feeds several shards keeps its sieves for the ones that came first. */
  private static final long YIELD_AFTER_MILLIS = 3_000;

  private final List<Slot> slots;
  private final long[] owners = new long[2];

  private static final class Slot {
    final long bytes;
    @Nullable Sieve sieve;
    long generation;
    int shard;
    long end;
    long usedMillis;

    Slot(long bytes) {
      this.bytes = bytes;
    }

    void clear() {
      if (sieve != null) {
        sieve.close();
        sieve = null;
      }
    }
  }

  Sieves(long bytesEach) {
    this.slots = List.of(new Slot(bytesEach), new Slot(bytesEach));
  }

  /** Thins the bundle that stands for that span. Any thread may call. */
  void thin(Bundle bundle, Plan plan, ShardMessages.Feed request, long reached, long nowMillis) {
    long generation = request.layout().generation();
    Slot slot = slotOf(plan, generation);
    synchronized (slot) {
      boolean isOwn = slot.generation == generation && slot.shard == request.shard();
      if (!isOwn
          && slot.generation == generation
          && nowMillis - slot.usedMillis < YIELD_AFTER_MILLIS) {
        return;
      }
      if (!isOwn || slot.end > request.from()) {
        slot.clear();
      }
      slot.sieve = slot.sieve == null ? new Sieve(slot.bytes) : slot.sieve;
      slot.generation = generation;
      slot.shard = request.shard();
      slot.end = reached;
      slot.usedMillis = nowMillis;
      slot.sieve.thin(bundle);
    }
  }

  private synchronized Slot slotOf(Plan plan, long generation) {
    int slot =
        owners[0] == generation || (owners[1] != generation && plan.generation(owners[0]).isEmpty())
            ? 0
            : 1;
    owners[slot] = generation;
    return slots.get(slot);
  }
}
