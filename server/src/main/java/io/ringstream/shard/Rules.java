package io.ringstream.shard;

import io.ringstream.api.Order;
import io.ringstream.link.Chunk;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.Loop;
import io.ringstream.plan.Directive;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.LinkPredicate;
import io.ringstream.predicate.Verdict;
import io.ringstream.store.Segment;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the orders make of a shard's stored links. Stored bytes change only when a cut is purged;
 * tags, mutes and unpurged cuts are applied here on every read, in the order of their scopes. So a
 * cut always judges by the tags as they stood at its scope, and applying it twice is harmless.
 */
final class Rules {
  private static final long BRIEF_MILLIS = 500;

  private final List<Rule> rules = new ArrayList<>();
  private final List<LinkPredicate> mutes = new ArrayList<>();
  private final int last;
  private final boolean countsOnly;
  private final long upgradedMillis;

  /** {@code held} is what a cut spares. A mute is a rule only while its matches are counted. */
  private record Rule(
      int number, Terms terms, LinkPredicate predicate, @Nullable LinkPredicate held, long end) {
    static Rule of(Directive order, int shard) {
      Terms terms = order.terms();
      return new Rule(
          order.number(),
          terms,
          LinkPredicate.of(terms.formula()),
          terms.held() == null ? null : LinkPredicate.of(terms.held()),
          order.positions()[shard]);
    }

    boolean isCut() {
      return terms.kind() == Order.Kind.CUT;
    }

    boolean mayTouch(long from, long earliestMillis, long latestMillis) {
      return from < end && predicate.over(earliestMillis, latestMillis) != Verdict.NONE;
    }
  }

  /**
   * A stored chunk after the rules.
   *
   * @param chunk all its links, with the tags that were added
   * @param rows those that are in the span that was asked for, and survive
   * @param counts what the last order found in the span
   */
  record Sifted(Chunk chunk, long[] positions, BitSet rows, OrderCounts counts) {}

  /**
   * The first {@code ordersThrough} orders, for a copy that has purged the first {@code
   * purgedThrough}.
   */
  Rules(Plan plan, int shard, int ordersThrough, int purgedThrough) {
    this.last = ordersThrough;
    this.countsOnly =
        plan.currentOrder()
            .filter(order -> order.number() == last && plan.leavesGroupsAlone(order))
            .isPresent();
    this.upgradedMillis = plan.upgradedMillis();
    for (Directive order : plan.orders(0, ordersThrough)) {
      boolean applies =
          switch (order.kind()) {
            case TAGGING -> true;
            case CUT -> order.number() > purgedThrough;
            case MUTE -> !order.hasEnded();
            case UNMUTE -> false;
          };
      if (applies && order.counts()) {
        rules.add(Rule.of(order, shard));
      }
    }
    plan.mutes(ordersThrough).forEach(mute -> mutes.add(LinkPredicate.of(mute.terms().formula())));
  }

  /** The position up to which there may be something to drop. */
  long cutsEnd() {
    return rules.stream().filter(Rule::isCut).mapToLong(Rule::end).max().orElse(0);
  }

  boolean mayDropFrom(Segment segment) {
    return segment.links() > 0
        && mayDrop(segment.span().from(), segment.earliestMillis(), segment.latestMillis());
  }

  /** The rows of a chunk that cuts have dropped. */
  BitSet droppedFrom(StoredChunk stored) {
    var dropped = new BitSet();
    if (stored.links() > 0
        && mayDrop(stored.from(), stored.chunk().earliestMillis(), stored.chunk().latestMillis())) {
      dropped.set(0, stored.links());
      dropped.andNot(sift(stored, stored.span()).rows());
    }
    return dropped;
  }

  /**
   * Sifts chunks that were read for {@code span}, and returns the position that it reached. Rules
   * can be so costly that a few chunks outlast anyone's patience, so it may stop after any of them.
   */
  long siftUntil(
      BooleanSupplier isOutOfTime, List<StoredChunk> chunks, Span span, Consumer<Sifted> taker) {
    long reached = span.from();
    for (StoredChunk stored : chunks) {
      if (stored.links() > 0) {
        taker.accept(sift(stored, span));
      }
      reached = Math.min(span.to(), stored.to());
      if (isOutOfTime.getAsBoolean()) {
        break;
      }
    }
    return reached;
  }

  /** For a request that may be answered in part, and whose asker will come back for the rest. */
  long siftBriefly(Loop clock, List<StoredChunk> chunks, Span span, Consumer<Sifted> taker) {
    long untilMillis = clock.nowMillis() + BRIEF_MILLIS;
    return siftUntil(() -> clock.nowMillis() > untilMillis, chunks, span, taker);
  }

  /** The chunk must have links. */
  Sifted sift(StoredChunk stored, Span span) {
    PackedChunk packed = stored.chunk();
    Chunk chunk = packed.unpack().receivedByDefaultAt(upgradedMillis);
    long[] positions = stored.positions();
    var rows = new BitSet();
    rows.set(rowsBefore(positions, span.from()), rowsBefore(positions, span.to()));
    OrderCounts counts = OrderCounts.NONE;
    for (Rule rule : rules) {
      if (!rule.mayTouch(stored.from(), packed.earliestMillis(), packed.latestMillis())) {
        continue;
      }
      BitSet matching = rule.predicate().matches(chunk);
      matching.clear(rowsBefore(positions, rule.end()), positions.length);
      matching.and(rows);
      int matched = matching.cardinality();
      if (rule.held() != null && matched > 0) {
        matching.andNot(rule.held().matches(chunk));
      }
      if (rule.number() == last) {
        counts = new OrderCounts(matched, matched - matching.cardinality());
      }
      if (rule.isCut()) {
        rows.andNot(matching);
      } else if (rule.terms().tag() != null) {
        chunk = chunk.tagged(matching, rule.terms().tag());
      }
    }
    return new Sifted(chunk, positions, rows, counts);
  }

  /** The surviving rows that are part of the graph. A generation that only counts has no graph. */
  BitSet unmuted(Sifted sifted) {
    var rows = countsOnly ? new BitSet() : (BitSet) sifted.rows().clone();
    mutes.forEach(mute -> rows.andNot(mute.matches(sifted.chunk())));
    return rows;
  }

  boolean mayDrop(long from, long earliestMillis, long latestMillis) {
    return rules.stream()
        .anyMatch(rule -> rule.isCut() && rule.mayTouch(from, earliestMillis, latestMillis));
  }

  private static int rowsBefore(long[] positions, long position) {
    int found = Arrays.binarySearch(positions, position);
    return found >= 0 ? found : -found - 1;
  }
}
