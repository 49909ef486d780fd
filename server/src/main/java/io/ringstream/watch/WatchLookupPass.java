package io.ringstream.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of every label that the watches need, in batches. All batches are answered by one
 * generation, but each at its own watermark. One loop uses it.
 */
final class WatchLookupPass {
  private static final int BATCH_LABELS = 10_000;

  /** The ring holds 50,000 waiting labels at most, and analysts need their share. */
  private static final int BATCHES_IN_FLIGHT = 3;

  private final long generation;
  private final long startWatermark;
  private final List<Label> labels = new ArrayList<>();
  private final Map<Label, Integer> slotsOfGroups = new HashMap<>();
  private final BitSet known = new BitSet();
  private int asked;
  private long lowest = Long.MAX_VALUE;
  private long highest;

  /** A pass that has nothing to ask counts as answered at {@code startWatermark}. */
  WatchLookupPass(long generation, long startWatermark) {
    this.generation = generation;
    this.startWatermark = startWatermark;
  }

  /** Adds a name that was no entity when last asked about, and returns the slot of its answer. */
  int addUnknown(Label fingerprint) {
    labels.add(fingerprint);
    return labels.size() - 1;
  }

  /** Adds a group's last label. All watched names in that group share the slot. */
  int addGroup(Label label) {
    return slotsOfGroups.computeIfAbsent(label, this::addUnknown);
  }

  int size() {
    return labels.size();
  }

  CompletableFuture<?> run(GroupLookup lookup) {
    if (labels.isEmpty()) {
      noteWatermark(startWatermark);
    }
    return Futures.all(
        IntStream.range(0, BATCHES_IN_FLIGHT).mapToObj(_ -> askNext(lookup)).toList());
  }

  /** The label of that slot's group, or null if the slot names no entity. */
  @Nullable Label group(int slot) {
    return known.get(slot) ? labels.get(slot) : null;
  }

  long lowestWatermark() {
    return lowest;
  }

  long highestWatermark() {
    return highest;
  }

  /** Whether all answers describe the same graph. */
  boolean isAtOneWatermark() {
    return lowest == highest;
  }

  private CompletableFuture<Boolean> askNext(GroupLookup lookup) {
    int from = asked;
    asked = Math.min(labels.size(), from + BATCH_LABELS);
    return from == asked
        ? completedFuture(true)
        : lookup
            .find(generation, List.copyOf(labels.subList(from, asked)))
            .thenCompose(
                answer -> {
                  accept(from, answer);
                  return askNext(lookup);
                });
  }

  private void accept(int from, GroupLookup.Groups answer) {
    noteWatermark(answer.watermark());
    for (int i = 0; i < answer.groups().size(); i++) {
      EntityLookup group = answer.groups().get(i);
      if (group.isKnown()) {
        known.set(from + i);
        labels.set(from + i, group.label());
      }
    }
  }

  private void noteWatermark(long watermark) {
    lowest = Math.min(lowest, watermark);
    highest = Math.max(highest, watermark);
  }
}
