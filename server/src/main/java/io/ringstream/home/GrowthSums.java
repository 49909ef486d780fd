package io.ringstream.home;

import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.LabelSet;
import io.ringstream.forest.VarintBuffer;
import io.ringstream.forest.WindowBundleBuilder;
import io.ringstream.home.HomeMessages.TakenGrowths;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Adds up, at a home, the {@link GrowthOffers} of one round's windows, so that the builder gets one
 * growth for each set. A growth is a count, a minimum and a list, and none of those depends on
 * order. The home takes only the growths of labels that are roots in the retired stages.
 */
final class GrowthSums {
  private final LabelSet labels = new LabelSet(256);
  private final List<Sum> sums = new ArrayList<>();

  /** For each letter, the set of each of its offers. */
  private final List<int[]> setsByLetter = new ArrayList<>();

  private static final class Sum {
    final LongStream.Builder addresses = LongStream.builder();
    long pieceSize;
    Label smallest;

    Sum(Label label) {
      this.smallest = label;
    }
  }

  /** Takes the offers of the next letter. */
  void add(byte[] offers) {
    IntStream.Builder sets = IntStream.builder();
    for (var in = new VarintBuffer(ByteBuffer.wrap(offers)); in.hasRemaining(); ) {
      int set = labels.add(in.getLong(), in.getLong());
      if (set == sums.size()) {
        sums.add(new Sum(labelOf(set)));
      }
      Sum sum = sums.get(set);
      sum.pieceSize = Math.max(sum.pieceSize, in.get());
      long code = in.get();
      if (code % 2 == 1) {
        long high = in.getLong();
        long low = in.getLong();
        if (Label.isSmaller(high, low, sum.smallest.high(), sum.smallest.low())) {
          sum.smallest = new Label(high, low);
        }
      }
      for (long name = 0; name < code / 2; name++) {
        sum.addresses.add(in.getAddress());
      }
      sets.add(set);
    }
    setsByLetter.add(sets.build().toArray());
  }

  /** The labels to look up, two longs each. */
  long[] labels() {
    return Arrays.copyOf(labels.words(), 2 * labels.size());
  }

  /**
   * Returns a reply for each letter. The bundle goes back with just one of them.
   *
   * @param turn chooses that one, so that no window has to carry the bundles of all homes
   */
  List<TakenGrowths> replies(LabelLookupResults found, int turn) {
    var bundle = new WindowBundleBuilder();
    var roots = new BitSet();
    for (int set = 0; set < sums.size(); set++) {
      if (!found.isFound(set) || found.isRoot(set)) {
        roots.set(set);
        addTo(bundle, set, found);
      }
    }
    var replies = new ArrayList<TakenGrowths>();
    for (int[] sets : setsByLetter) {
      var taken = new BitSet();
      IntStream.range(0, sets.length).filter(offer -> roots.get(sets[offer])).forEach(taken::set);
      boolean carries = replies.size() == turn % setsByLetter.size() && !roots.isEmpty();
      int blocks = carries ? bundle.blocks() : 0;
      replies.add(
          new TakenGrowths(taken.toByteArray(), carries ? bundle.finish() : new byte[0], blocks));
    }
    return replies;
  }

  private void addTo(WindowBundleBuilder bundle, int set, LabelLookupResults found) {
    Sum sum = sums.get(set);
    Label label = labelOf(set);
    Label id = found.id(set, label);
    long size = found.isFound(set) ? found.size(set) : sum.pieceSize;
    long[] addresses = sum.addresses.build().toArray();
    bundle.growth(
        bundle.set(label.high(), label.low(), size, id.high(), id.low()),
        sum.smallest.high(),
        sum.smallest.low(),
        addresses,
        0,
        addresses.length);
  }

  private Label labelOf(int set) {
    return new Label(labels.high(set), labels.low(set));
  }
}
