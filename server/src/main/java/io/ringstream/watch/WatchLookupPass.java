package io.ringstream.watch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.forest.EntityLookup;
import io.ringstream.model.Label;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.watch.GroupLookup.SearchedStages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One lookup of every label that the watches need. Most watched names are never seen, so it first
 * searches the newest stages for those, and sends only the ones that it finds round the ring, with
 * the known groups. All answers come from one generation, but each batch has its own watermark. One
 * loop uses it.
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

  /** The slots that have yet to be sent round the ring. */
  private final BitSet forRing = new BitSet();

  private SearchedStages searched = SearchedStages.NONE;
  private long lowest = Long.MAX_VALUE;
  private long highest;
  private long lowestOfGroups = Long.MAX_VALUE;
  private long highestOfGroups;
  private boolean abandoned;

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
    int slot = slotsOfGroups.computeIfAbsent(label, this::addUnknown);
    forRing.set(slot);
    return slot;
  }

  int groups() {
    return slotsOfGroups.size();
  }

  int unknownNames() {
    return labels.size() - groups();
  }

  /** None of the unknown names may be in the stages of {@code earlier}. */
  CompletableFuture<?> run(GroupLookup lookup, SearchedStages earlier) {
    searched = earlier;
    if (labels.isEmpty()) {
      noteWatermark(startWatermark);
    }
    return searchForUnknown(lookup, earlier)
        .thenCompose(
            _ ->
                Futures.all(
                    IntStream.range(0, BATCHES_IN_FLIGHT).mapToObj(_ -> askNext(lookup)).toList()));
  }

  /** Skips the search if that saves time, because all labels fit into the first batches. */
  void hurry() {
    if (labels.size() <= BATCHES_IN_FLIGHT * BATCH_LABELS) {
      forRing.set(0, labels.size());
    }
  }

  /** Whether it began too early for all its answers to have that watermark. */
  boolean beganBefore(long watermark) {
    return startWatermark < watermark;
  }

  /** Sends no further batch. Its answers must then not be read. */
  void abandon() {
    abandoned = true;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** The stages that have none of the names that are still unknown after this pass. */
  SearchedStages searched() {
    return searched;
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

  /** Whether all labels are of the same graph, so that unequal ones mean different groups. */
  boolean hasComparableLabels() {
    return lowestOfGroups >= highestOfGroups;
  }

  private CompletableFuture<?> searchForUnknown(GroupLookup lookup, SearchedStages earlier) {
    int[] slots = IntStream.range(0, labels.size()).filter(slot -> !forRing.get(slot)).toArray();
    if (slots.length == 0) {
      return completedFuture(true);
    }
    return lookup
        .search(generation, labelsOf(slots), earlier)
        .thenAccept(
            sightings -> {
              noteWatermark(sightings.watermark());
              searched = sightings.searched();
              sightings.found().stream().forEach(i -> forRing.set(slots[i]));
            });
  }

  private CompletableFuture<Boolean> askNext(GroupLookup lookup) {
    int[] slots = forRing.stream().limit(BATCH_LABELS).toArray();
    if (slots.length == 0 || abandoned) {
      return completedFuture(true);
    }
    forRing.clear(0, slots[slots.length - 1] + 1);
    return lookup
        .find(generation, labelsOf(slots))
        .thenCompose(
            answer -> {
              accept(slots, answer);
              return askNext(lookup);
            });
  }

  private List<Label> labelsOf(int[] slots) {
    return Arrays.stream(slots).mapToObj(labels::get).toList();
  }

  private void accept(int[] slots, GroupLookup.Groups answer) {
    noteWatermark(answer.watermark());
    for (int i = 0; i < slots.length; i++) {
      EntityLookup group = answer.groups().get(i);
      if (group.isKnown()) {
        lowestOfGroups = Math.min(lowestOfGroups, answer.watermark());
        highestOfGroups = Math.max(highestOfGroups, answer.watermark());
        known.set(slots[i]);
        labels.set(slots[i], group.label());
      }
    }
  }

  void noteWatermark(long watermark) {
    lowest = Math.min(lowest, watermark);
    highest = Math.max(highest, watermark);
  }
}
