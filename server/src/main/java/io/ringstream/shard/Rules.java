package io.ringstream.shard;

import io.ringstream.api.Link;
import io.ringstream.api.Order;
import io.ringstream.link.Chunk;
import io.ringstream.link.PackedChunk;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.plan.Directive;
import io.ringstream.plan.History;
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
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the orders make of a shard's stored links. Stored bytes change only in a purge, which
 * removes what cuts have dropped and writes in what taggings have added ({@link StoredTags}). Mutes
 * and unpurged orders are applied here on every read, in the order of their scopes. So a cut always
 * judges by the tags as they stood at its scope, and applying an order twice is harmless.
 */
final class Rules {
  private static final long BRIEF_MILLIS = 500;
  private static final long HISTORY_PAGE_BYTES = 4 << 20;

  private final List<Rule> rules = new ArrayList<>();
  private final List<LinkPredicate> mutes = new ArrayList<>();
  private final int last;
  private final long unreadableEnd;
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

  /** The rows to which a tagging has added its tag. */
  private record Addition(int order, String tag, BitSet rows) {}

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
    this(
        plan.orders(Math.max(purgedThrough, plan.retiredOrders()), ordersThrough),
        plan,
        shard,
        ordersThrough,
        purgedThrough < plan.retiredOrders() ? plan.retiredEnd(shard) : 0);
    plan.mutes(ordersThrough).forEach(mute -> mutes.add(LinkPredicate.of(mute.terms().formula())));
  }

  private Rules(List<Directive> orders, Plan plan, int shard, int last, long unreadableEnd) {
    this.last = last;
    this.unreadableEnd = unreadableEnd;
    this.countsOnly =
        plan.currentOrder()
            .filter(order -> order.number() == last && plan.leavesGroupsAlone(order))
            .isPresent();
    this.upgradedMillis = plan.upgradedMillis();
    orders.stream().filter(Rules::applies).forEach(order -> rules.add(Rule.of(order, shard)));
  }

  /**
   * The next ended orders for a purge: the rest of the plan's, or a page of retired ones. Empty
   * while this node's history lacks those.
   */
  static Optional<Rules> toPurge(Plan plan, History history, int shard, int purgedThrough) {
    if (purgedThrough >= plan.retiredOrders()) {
      return Optional.of(new Rules(plan, shard, plan.endedOrders(), purgedThrough));
    }
    try {
      // The history may be ahead of the plan, and a copy must never be.
      List<Directive> page =
          history.ordersAfter(purgedThrough, HISTORY_PAGE_BYTES).stream()
              .filter(order -> order.number() <= plan.endedOrders())
              .toList();
      return page.isEmpty()
          ? Optional.empty()
          : Optional.of(new Rules(page, plan, shard, page.getLast().number(), 0));
    } catch (PeerFailure damaged) {
      return Optional.empty();
    }
  }

  private static boolean applies(Directive order) {
    boolean matchedNothing =
        order.state() instanceof Directive.Done done && OrderCounts.NONE.equals(done.counts());
    return order.counts()
        && switch (order.kind()) {
          case CUT -> true;
          case TAGGING -> !matchedNothing;
          case MUTE -> !order.hasEnded();
          case UNMUTE -> false;
        };
  }

  int ordersThrough() {
    return last;
  }

  /** The position up to which there may be something to drop. */
  long cutsEnd() {
    return rules.stream().filter(Rule::isCut).mapToLong(Rule::end).max().orElse(0);
  }

  /** Whether every stored link survives, and, unless {@code withMuted}, is part of the graph. */
  boolean keepAll(boolean withMuted) {
    return unreadableEnd == 0 && cutsEnd() == 0 && (withMuted || mutes.isEmpty());
  }

  /** The position up to which there may be something to drop or to tag. */
  long end() {
    return rules.stream().mapToLong(Rule::end).max().orElse(0);
  }

  boolean mayChange(Segment segment) {
    return segment.links() > 0
        && mayChange(segment.span().from(), segment.earliestMillis(), segment.latestMillis());
  }

  /** What a purge stores in place of a chunk, which is the chunk itself if nothing changes. */
  List<StoredChunk> purged(StoredChunk stored) {
    if (stored.links() == 0
        || !mayChange(
            stored.from(), stored.chunk().earliestMillis(), stored.chunk().latestMillis())) {
      return List.of(stored);
    }
    Chunk links = stored.chunk().unpack();
    var added = new ArrayList<Addition>();
    BitSet rows = sift(stored, links, stored.span(), added::add).rows();
    for (Addition addition : added) {
      links = StoredTags.add(links, addition.rows(), addition.order(), addition.tag());
    }
    if (!added.isEmpty()) {
      return stored.rewrittenAs(links, rows);
    }
    rows.flip(0, stored.links());
    return List.of(stored.without(rows));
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

  /**
   * The chunk must have links.
   *
   * @throws PeerFailure if this copy has yet to purge retired orders that may concern the chunk
   */
  Sifted sift(StoredChunk stored, Span span) {
    return sift(stored, stored.chunk().unpack(), span, _ -> {});
  }

  private Sifted sift(StoredChunk stored, Chunk links, Span span, Consumer<Addition> additions) {
    if (span.from() < unreadableEnd && stored.from() < unreadableEnd) {
      throw PeerFailure.declined("this copy has yet to purge some old orders");
    }
    PackedChunk packed = stored.chunk();
    var storedTags = new StoredTags(links);
    Chunk chunk = storedTags.visibleAfter(last).receivedByDefaultAt(upgradedMillis);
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
      storedTags.clearRowsPast(rule.number(), matching);
      int matched = matching.cardinality();
      if (rule.held() != null && matched > 0) {
        matching.andNot(rule.held().matches(chunk));
      }
      int held = matched - matching.cardinality();
      int untaggable = 0;
      String tag = rule.terms().tag();
      if (rule.isCut()) {
        rows.andNot(matching);
      } else if (tag != null && matched > 0) {
        matching.and(rowsWhere(chunk, tags -> !tags.contains(tag)));
        BitSet full = rowsWhere(chunk, tags -> tags.size() >= Link.MAX_TAGS_AFTER_TAGGINGS);
        full.and(matching);
        untaggable = full.cardinality();
        chunk = chunk.tagged(matching, tag);
        if (!matching.isEmpty()) {
          additions.accept(new Addition(rule.number(), tag, matching));
        }
      }
      if (rule.number() == last) {
        counts = new OrderCounts(matched, held, untaggable);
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

  private boolean mayChange(long from, long earliestMillis, long latestMillis) {
    return rules.stream().anyMatch(rule -> rule.mayTouch(from, earliestMillis, latestMillis));
  }

  private static BitSet rowsWhere(Chunk chunk, Predicate<List<String>> tags) {
    var sets = new BitSet();
    for (int set = 0; set < chunk.tagSets().size(); set++) {
      sets.set(set, tags.test(chunk.tagSets().get(set)));
    }
    var rows = new BitSet();
    for (int row = 0; row < chunk.size() && !sets.isEmpty(); row++) {
      rows.set(row, sets.get(chunk.tagSet()[row]));
    }
    return rows;
  }

  private static int rowsBefore(long[] positions, long position) {
    int found = Arrays.binarySearch(positions, position);
    return found >= 0 ? found : -found - 1;
  }
}
