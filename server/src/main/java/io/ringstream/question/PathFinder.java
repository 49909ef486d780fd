package io.ringstream.question;

import static io.ringstream.service.Cluster.Questions.MAX_CHAIN;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.forest.Evidence;
import io.ringstream.forest.Sighting;
import io.ringstream.net.Futures;
import io.ringstream.ring.RingMessages.Vantage;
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
  private final Witnesses witnesses;
  private final int limit;

  private sealed interface Leg {}

  private record Gap(String from, String to) implements Leg {}

  private record Found(Link link) implements Leg {}

  PathFinder(Witnesses witnesses, int limit) {
    this.witnesses = witnesses;
    this.limit = limit;
  }

  CompletableFuture<Answer.Chain> find(String a, String b, List<Sighting> seen) {
    Vantage at = witnesses.vantage();
    boolean connected = seen.get(0).isConnectedTo(seen.get(1));
    CompletableFuture<List<Leg>> legs =
        connected && !a.equals(b)
            ? bridge(List.of(new Gap(a, b)), seen)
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
              Inquiry.unknown(List.of(a, b), seen));
        });
  }

  /**
   * Bridges the gaps among the first {@code limit} legs, whose ends are in {@code seen}, and goes
   * on.
   */
  private CompletableFuture<List<Leg>> bridge(List<Leg> legs, List<Sighting> seen) {
    var walks = new ArrayList<CompletableFuture<List<Evidence.Hop>>>();
    for (int i = 0; i < Math.min(limit, legs.size()); i++) {
      if (legs.get(i) instanceof Gap) {
        int gap = walks.size();
        walks.add(walk(seen.get(2 * gap), seen.get(2 * gap + 1), Math.min(limit - i, share(gap))));
      }
    }
    return Futures.all(walks)
        .thenCompose(hops -> splice(legs, hops))
        .thenCompose(
            longer -> {
              List<String> ends =
                  longer.stream()
                      .limit(limit)
                      .flatMap(
                          leg ->
                              leg instanceof Gap gap
                                  ? Stream.of(gap.from(), gap.to())
                                  : Stream.empty())
                      .toList();
              return ends.isEmpty()
                  ? completedFuture(longer)
                  : witnesses.trace(ends).thenCompose(traced -> bridge(longer, traced));
            });
  }

  /**
   * How far one round walks into a gap that has so many before it; the rest stays a gap. Those
   * before it may fill the answer, and walking hundreds to the limit would hold a stage for
   * seconds.
   */
  private static int share(int gapsBefore) {
    return Math.ceilDiv(MAX_CHAIN, gapsBefore + 1);
  }

  private CompletableFuture<List<Evidence.Hop>> walk(Sighting from, Sighting to, int maxHops) {
    for (Sighting.Step one : requireNonNull(from.steps())) {
      for (Sighting.Step other : requireNonNull(to.steps())) {
        if (one.stage() == other.stage() && one.root() == other.root()) {
          return witnesses.walk(one.stage(), one.block(), other.block(), maxHops);
        }
      }
    }
    throw new IllegalStateException("no stage has joined the two ends of a gap");
  }

  /** Every leg is at least one link, so whatever lands beyond the limit need not be looked at. */
  private CompletableFuture<List<Leg>> splice(List<Leg> legs, List<List<Evidence.Hop>> walks) {
    var kept = new ArrayList<List<Evidence.Hop>>();
    int length = 0;
    for (int i = 0; i < legs.size() && length < limit; i++) {
      if (legs.get(i) instanceof Gap) {
        kept.add(walks.get(kept.size()).stream().limit(limit - length).toList());
        length += kept.getLast().size();
      } else {
        length++;
      }
    }
    return witnesses
        .links(
            kept.stream().flatMap(List::stream).map(Evidence.Hop::address).toList(),
            witnesses.vantage().watermark())
        .thenApply(
            fetched -> {
              Iterator<Link> links = fetched.iterator();
              Iterator<List<Evidence.Hop>> hops = kept.iterator();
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
      Gap gap, List<Evidence.Hop> hops, Iterator<Link> links, List<Leg> into) {
    String at = gap.from();
    for (Evidence.Hop hop : hops) {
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
