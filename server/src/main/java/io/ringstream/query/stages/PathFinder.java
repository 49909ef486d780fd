package io.ringstream.query.stages;

import static io.ringstream.service.ClusterApi.Questions.MAX_CHAIN;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.forest.EntityLookup;
import io.ringstream.forest.MemberAndPathReader;
import io.ringstream.model.Label;
import io.ringstream.model.NameHasher;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.ring.protocol.RingMessages.FindPath;
import io.ringstream.ring.protocol.RingMessages.FoundPath;
import io.ringstream.ring.protocol.RingMessages.ReadView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds the chain of tree links between two entities. The stage that first joined them knows the
 * links between their blocks. A block may be a whole set, so one link can arrive at one member and
 * the next leave from another; each such gap is a smaller question, for an earlier stage.
 */
final class PathFinder {
  private final StageAndShardReader queryContext;
  private final int limit;

  private sealed interface Leg {}

  private record Gap(String from, String to) implements Leg {}

  private record Found(Link link) implements Leg {}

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
    int sealed = a.block() == EntityLookup.NONE ? a.stage() + 1 : a.stage();
    var joins = new JoiningStageFinder(queryContext.stages(), sealed);
    if (a.block() == b.block()) {
      return bridge(List.of(whole), joins);
    }
    return walk(new JoiningStageFinder.Join(a.stage(), a.block(), b.block()), limit)
        .thenCompose(hops -> splice(List.of(whole), List.of(hops)))
        .thenCompose(legs -> bridge(legs, joins));
  }

  /** Bridges the gaps among the first {@code limit} legs, round by round, until none is left. */
  private CompletableFuture<List<Leg>> bridge(List<Leg> legs, JoiningStageFinder joins) {
    var fingerprints = new NameHasher(queryContext.metadata().key());
    List<Label> ends =
        legs.stream()
            .limit(limit)
            .flatMap(
                leg -> leg instanceof Gap gap ? Stream.of(gap.from(), gap.to()) : Stream.empty())
            .map(fingerprints::of)
            .toList();
    if (ends.isEmpty()) {
      return completedFuture(legs);
    }
    return joins
        .load(ends)
        .thenCompose(
            _ -> {
              var walks = new ArrayList<CompletableFuture<List<MemberAndPathReader.Hop>>>();
              for (int i = 0; i < Math.min(limit, legs.size()); i++) {
                if (legs.get(i) instanceof Gap) {
                  int gap = walks.size();
                  JoiningStageFinder.Join join =
                      joins.join(ends.get(2 * gap), ends.get(2 * gap + 1));
                  walks.add(walk(join, Math.min(limit - i, share(gap))));
                }
              }
              return Futures.all(walks);
            })
        .thenCompose(hops -> splice(legs, hops))
        .thenCompose(longer -> bridge(longer, joins));
  }

  /**
   * How far one round walks into a gap that has {@code gapsBefore} others before it; the rest stays
   * a gap. Those before it may fill the answer, and walking hundreds to the limit would hold a
   * stage for seconds.
   */
  private static int share(int gapsBefore) {
    return Math.ceilDiv(MAX_CHAIN, gapsBefore + 1);
  }

  private CompletableFuture<List<MemberAndPathReader.Hop>> walk(
      JoiningStageFinder.Join join, int maxHops) {
    return queryContext
        .stages()
        .read(join.stage(), stage -> new FindPath(stage, join.from(), join.to(), maxHops))
        .thenApply(FoundPath::hops);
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
