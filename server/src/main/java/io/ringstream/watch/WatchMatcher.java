package io.ringstream.watch;

import static java.util.Objects.requireNonNull;

import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which names of one watch match, for one generation. It does no I/O.
 *
 * <p>Within a generation, groups only merge. Three things follow:
 *
 * <ul>
 *   <li>A name that matches will go on matching, so it is never asked about again.
 *   <li>A group's label is the fingerprint of a member, so it can be asked about in place of all
 *       the watched names in that group.
 *   <li>Two names with equal labels are connected at the later of their two answers' watermarks.
 * </ul>
 *
 * <p>Unequal labels prove less, because a group's label may change between two batches. A name is
 * known not to match only if it is no entity, or all labels have one watermark, or its label was
 * the same in the passes before and after one in which it did not match.
 */
final class WatchMatcher {

  private final long revision;
  private final long generation;
  private final Tracked names;
  private final Tracked targets;
  private final BitSet unmatched = new BitSet();
  private BitSet asked = new BitSet();
  private final BitSet keptLabelLastPass = new BitSet();

  /** For each name, the highest watermark at which it is known not to match, or -1. */
  private final long[] unmatchedAt;

  private long lastPassWatermark = -1;

  /**
   * What one pass found, as indexes into the watch's lists.
   *
   * @param matched names that match and have not alerted
   * @param targets for each of those, a name in the second list to which it is connected
   * @param ended names that have alerted and are known not to match
   */
  record Findings(int[] matched, int[] targets, int[] ended) {}

  /** For each name of a list, its fingerprint, or its group's label once it is an entity. */
  private static final class Tracked {
    final Label[] labels;
    final int[] slots;
    final BitSet known = new BitSet();

    Tracked(PackedNameList list, NameHasher fingerprints) {
      labels = new Label[list.size()];
      slots = new int[list.size()];
      for (int i = 0; i < labels.length; i++) {
        labels[i] = fingerprints.of(list.get(i));
      }
    }

    void ask(int index, WatchLookupPass pass) {
      slots[index] =
          known.get(index) ? pass.addGroup(labels[index]) : pass.addUnknown(labels[index]);
    }

    @Nullable Label learn(int index, WatchLookupPass pass) {
      Label group = pass.group(slots[index]);
      if (group != null) {
        labels[index] = group;
        known.set(index);
      }
      return group;
    }
  }

  WatchMatcher(StoredWatch watch, Label key, long generation) {
    this(watch.lists(), watch.revision(), key, generation);
  }

  WatchMatcher(WatchLists lists, long revision, Label key, long generation) {
    var fingerprints = new NameHasher(key);
    this.revision = revision;
    this.generation = generation;
    this.names = new Tracked(lists.a(), fingerprints);
    this.targets = new Tracked(requireNonNull(lists.b()), fingerprints);
    unmatched.set(0, names.labels.length);
    unmatchedAt = new long[names.labels.length];
    Arrays.fill(unmatchedAt, -1);
  }

  long revision() {
    return revision;
  }

  boolean isFor(StoredWatch watch, long wantedGeneration) {
    return revision == watch.revision() && generation == wantedGeneration;
  }

  /** The names that no pass has seen to match. The caller must not change the set. */
  BitSet unmatched() {
    return unmatched;
  }

  /** The names that are neither seen to match, nor known not to match at that watermark. */
  BitSet inDoubtAt(long watermark) {
    var inDoubt = new BitSet();
    unmatched.stream().filter(name -> unmatchedAt[name] < watermark).forEach(inDoubt::set);
    return inDoubt;
  }

  /** Every name that matched at this watermark has been among the findings. */
  long checkedThrough() {
    return unmatched.stream().mapToLong(name -> unmatchedAt[name]).min().orElse(lastPassWatermark);
  }

  /** The names of the last pass. The caller must not change the set. */
  BitSet asked() {
    return asked;
  }

  /** Adds the labels that it needs to a pass that has not run yet. */
  void ask(WatchLookupPass pass) {
    askAmong(unmatched, pass);
  }

  /** Like {@link #ask}, for only some of the watch's names. */
  void askAmong(BitSet wanted, WatchLookupPass pass) {
    asked = (BitSet) wanted.clone();
    asked.and(unmatched);
    if (!asked.isEmpty()) {
      for (int i = 0; i < targets.labels.length; i++) {
        targets.ask(i, pass);
      }
    }
    asked.stream().forEach(index -> names.ask(index, pass));
  }

  /** Reads the answers of that pass. The caller must commit the findings, or drop this matcher. */
  Findings read(WatchLookupPass pass, BitSet alerted) {
    Map<Label, Integer> targetsByGroup = readTargets(pass);
    IntStream.Builder matched = IntStream.builder();
    IntStream.Builder connectedTo = IntStream.builder();
    IntStream.Builder ended = IntStream.builder();
    for (int i = asked.nextSetBit(0); i >= 0; i = asked.nextSetBit(i + 1)) {
      Label before = names.known.get(i) ? names.labels[i] : null;
      Label group = names.learn(i, pass);
      boolean keptLabel = group != null && group.equals(before);
      boolean isExact = group == null || pass.hasComparableLabels();
      if (group != null && targetsByGroup.containsKey(group)) {
        unmatched.clear(i);
        if (!alerted.get(i)) {
          matched.add(i);
          connectedTo.add(targetsByGroup.get(group));
        }
      } else if (isExact || (keptLabel && keptLabelLastPass.get(i))) {
        unmatchedAt[i] = isExact ? pass.lowestWatermark() : lastPassWatermark;
        if (alerted.get(i)) {
          ended.add(i);
        }
      }
      keptLabelLastPass.set(i, keptLabel);
    }
    lastPassWatermark = pass.lowestWatermark();
    return new Findings(
        matched.build().toArray(), connectedTo.build().toArray(), ended.build().toArray());
  }

  private Map<Label, Integer> readTargets(WatchLookupPass pass) {
    var byGroup = new HashMap<Label, Integer>();
    if (!asked.isEmpty()) {
      for (int i = 0; i < targets.labels.length; i++) {
        Label group = targets.learn(i, pass);
        if (group != null) {
          byGroup.putIfAbsent(group, i);
        }
      }
    }
    return byGroup;
  }
}
