package io.ringstream.query.stages;

import static io.ringstream.service.ClusterApi.Questions.MAX_CHAIN;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.MemberAndPathReader;
import io.ringstream.model.NameHasher;
import io.ringstream.query.base.BaseReader;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import io.ringstream.ring.protocol.StageReadMessages.FindPath;
import io.ringstream.ring.protocol.StageReadMessages.FoundPath;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the chain of tree links between two entities. The stage that first joined them knows the
 * links between their blocks. A block may be a whole set, so one link can arrive at one member and
 * the next leave from another; each such gap is a smaller question, for an earlier stage.
 */
final class PathFinder {
  /** A path that has taken this many rounds is likely to take one for each stage. */
  private static final int ROUNDS_BEFORE_WHOLE_TREE = 8;

  /** Reading this many members of a tree takes about as long as a round. */
  private static final int MEMBERS_PER_ROUND = 256;

  private final StageAndShardReader queryContext;
  private final int limit;

  private sealed interface Leg {}

  private record Gap(String from, String to) implements Leg {}

  private record Found(Link link) implements Leg {}

  /** What stays the same through all rounds. */
  private record Search(Gap whole, EntityLookup group, HopFinder hopFinder) {}

  PathFinder(StageAndShardReader queryContext, int limit) {
    this.queryContext = queryContext;
    this.limit = limit;
  }

  CompletableFuture<Answer.Chain> find(String a, String b, List<EntityLookup> seen) {
    ReadView at = queryContext.readView();
    boolean connected = seen.get(0).isConnectedTo(seen.get(1));
    CompletableFuture<List<Leg>> legs =
        connected && !a.equals(b)
            ? start(new Gap(a, b), seen.get(0), seen.get(1))
            : completedFuture(List.of());
    return legs.thenApply(
        all -> {
          List<Link> links = all.stream().limit(limit).map(leg -> ((Found) leg).link()).toList();
          return new Answer.Chain(
              at.watermark(),
              at.stale(),
              at.mutes(),
              connected,
              links,
              all.size() > limit,
              StagedForestReader.unknown(List.of(a, b), seen));
        });
  }

  /**
   * If the two entered the group's newest stage by different blocks, that stage joined them. It may
   * be the builder, of which only the entity lookups tell how it stood at the watermark.
   */
  private CompletableFuture<List<Leg>> start(Gap whole, EntityLookup a, EntityLookup b) {
    boolean isRetired = a.block() == EntityLookup.NONE || b.block() == EntityLookup.NONE;
    int sealed = isRetired ? a.stage() + 1 : a.stage();
    var search = new Search(whole, a, new HopFinder(queryContext, sealed));
    if (isRetired || a.block() == b.block()) {
      return bridge(List.of(whole), search, 0);
    }
    return queryContext
        .stages()
        .readEach(
            List.of(new FindPath.Part(a.stage(), a.block(), b.block(), limit)),
            FindPath::new,
            FoundPath::hops)
        .thenCompose(hops -> splice(List.of(whole), hops))
        .thenCompose(legs -> bridge(legs, search, 1));
  }

  /** Bridges the gaps among the first {@code limit} legs, round by round, until none is left. */
  private CompletableFuture<List<Leg>> bridge(List<Leg> legs, Search search, int round) {
    var fingerprints = new NameHasher(queryContext.metadata().key());
    var gaps = new ArrayList<BaseReader.Gap>();
    for (int i = 0; i < Math.min(limit, legs.size()); i++) {
      if (legs.get(i) instanceof Gap gap) {
        int maxHops = Math.min(limit - i, share(gaps.size()));
        gaps.add(
            new BaseReader.Gap(fingerprints.of(gap.from()), fingerprints.of(gap.to()), maxHops));
      }
    }
    if (gaps.isEmpty()) {
      return completedFuture(legs);
    }
    long size = search.group().size();
    if (size <= WholeTreePath.MAX_GROUP_SIZE
        && round >= ROUNDS_BEFORE_WHOLE_TREE + size / MEMBERS_PER_ROUND) {
      return readWholeTree(search);
    }
    return search
        .hopFinder()
        .split(gaps)
        .thenCompose(hops -> splice(legs, hops))
        .thenCompose(longer -> bridge(longer, search, round + 1));
  }

  private CompletableFuture<List<Leg>> readWholeTree(Search search) {
    return new WholeTreePath(queryContext, search.group())
        .find(search.whole().from(), search.whole().to())
        .thenCompose(
            path ->
                queryContext.links(
                    path.stream().limit(limit + 1L).toList(), queryContext.readView().watermark()))
        .thenApply(links -> links.stream().<Leg>map(Found::new).toList());
  }

  /**
   * How far one round walks into a gap that has {@code gapsBefore} others before it; the rest stays
   * a gap. Those before it may fill the answer, and walking hundreds to the limit would hold a
   * stage for seconds.
   */
  private static int share(int gapsBefore) {
    return Math.ceilDiv(MAX_CHAIN, gapsBefore + 1);
  }

  /** Every leg is at least one link, so whatever lands beyond the limit need not be looked at. */
  private CompletableFuture<List<Leg>> splice(
      List<Leg> legs, List<List<MemberAndPathReader.Hop>> walks) {
    var kept = new ArrayList<List<MemberAndPathReader.Hop>>();
    int length = 0;
    for (int i = 0; i < legs.size() && length < limit; i++) {
      if (legs.get(i) instanceof Gap) {
        kept.add(walks.get(kept.size()).stream().limit(limit - length).toList());
        length += kept.getLast().size();
      } else {
        length++;
      }
    }
    return queryContext
        .links(
            kept.stream().flatMap(List::stream).map(MemberAndPathReader.Hop::address).toList(),
            queryContext.readView().watermark())
        .thenApply(
            fetched -> {
              Iterator<Link> links = fetched.iterator();
              Iterator<List<MemberAndPathReader.Hop>> hops = kept.iterator();
              var longer = new ArrayList<Leg>();
              for (Leg leg : legs) {
                if (leg instanceof Gap gap && hops.hasNext()) {
                  cross(gap, hops.next(), links, longer);
                } else {
                  longer.add(leg);
                }
              }
              return longer.stream().limit(limit + 1L).toList();
            });
  }

  private static void cross(
      Gap gap, List<MemberAndPathReader.Hop> hops, Iterator<Link> links, List<Leg> into) {
    String at = gap.from();
    for (MemberAndPathReader.Hop hop : hops) {
      Link link = links.next();
      String start = hop.forward() ? link.src() : link.dst();
      if (!start.equals(at)) {
        into.add(new Gap(at, start));
      }
      into.add(new Found(link));
      at = hop.forward() ? link.dst() : link.src();
    }
    if (!at.equals(gap.to())) {
      into.add(new Gap(at, gap.to()));
    }
  }
}
