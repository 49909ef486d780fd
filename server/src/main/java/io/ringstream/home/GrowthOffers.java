package io.ringstream.home;

import io.ringstream.forest.VarintBuffer;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.TakenGrowths;
import io.ringstream.model.Label;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The small growths that a window offers to the homes of their sets' labels, for {@link GrowthSums}
 * to add up. A growth that is not taken stays in the window's own bundle.
 *
 * <pre>
 * offer = label (16 bytes) | varint: the size of the piece with that label, or 0
 *         | varint: 2 * names + 1 if the smallest follows | the smallest fingerprint (16 bytes) | their addresses
 * </pre>
 */
final class GrowthOffers {
  /** A larger growth costs the builder less than its addresses would cost on the way to a home. */
  private static final int MAX_NAMES = 16;

  private final Window window;
  private final Window.Growths growths;
  private final List<Offers> byHome;
  private final List<byte[]> bundles = new ArrayList<>();
  private int taken;
  private int blocks;

  private record Offers(List<Integer> sets, VarintBuffer bytes) {}

  GrowthOffers(Window window, HomeRouter router) {
    this.window = window;
    this.growths = window.growths();
    this.byHome =
        Stream.generate(() -> new Offers(new ArrayList<>(), new VarintBuffer()))
            .limit(router.homes())
            .toList();
    for (int set = 0; set < growths.sets(); set++) {
      int names = growths.to(set) - growths.from(set);
      if (names > 0 && names <= MAX_NAMES) {
        offer(set, byHome.get(router.homeOf(window.sets.low(set))));
      }
    }
  }

  byte @Nullable [] at(int home) {
    Offers offers = byHome.get(home);
    return offers.sets().isEmpty() ? null : offers.bytes().toArray();
  }

  void accept(LetterReplies replies) {
    for (int home = 0; home < byHome.size(); home++) {
      TakenGrowths reply = replies.states().get(home).growths();
      if (reply == null) {
        continue;
      }
      List<Integer> sets = byHome.get(home).sets();
      BitSet offers = BitSet.valueOf(reply.offers());
      offers.stream().forEach(offer -> window.handOver(growths, sets.get(offer)));
      taken += offers.cardinality();
      blocks += reply.blocks();
      if (reply.bundle().length > 0) {
        bundles.add(reply.bundle());
      }
    }
  }

  WindowOutcome.Sums sums() {
    return new WindowOutcome.Sums(taken, blocks, bundles);
  }

  private void offer(int set, Offers to) {
    int smallest = window.smallest(growths.names(), growths.from(set), growths.to(set));
    long high = window.sets.high(set);
    long low = window.sets.low(set);
    boolean mayLowerId = Label.isSmaller(window.high(smallest), window.low(smallest), high, low);
    VarintBuffer out = to.bytes();
    out.putLong(high).putLong(low).put(window.sets.pieceSize(set));
    out.put(2L * (growths.to(set) - growths.from(set)) + (mayLowerId ? 1 : 0));
    if (mayLowerId) {
      out.putLong(window.high(smallest)).putLong(window.low(smallest));
    }
    for (int at = growths.from(set); at < growths.to(set); at++) {
      out.putAddress(window.address(growths.names()[at]));
    }
    to.sets().add(set);
  }
}
