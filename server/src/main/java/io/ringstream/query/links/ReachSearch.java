package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer.Reached;
import io.ringstream.api.ChainRule;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.Edge;
import io.ringstream.shard.scan.Traversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A breadth-first search from one entity. A level starts only when the one before is complete, so
 * every row has its fewest hops even if the search is cut short.
 *
 * <p>If times must be in order, a longer chain may reach an entity earlier, which opens more of its
 * links. That entity then joins the next frontier again, and keeps its row.
 */
final class ReachSearch {
  private static final int MAX_NAMES_PER_REQUEST = 2048;

  /** A neighbour is not kept, only referred to, once another name has it. */
  private static final int BYTES_PER_PAIR = 48;

  private final LinkQueryContext context;
  private final Traversal traversal;
  private final int maxHops;
  private final int maxDegree;
  private final int limit;
  private final Map<String, Reached> reached = new LinkedHashMap<>();
  private final Map<String, Long> bestArrivals = new HashMap<>();
  private Map<String, Long> frontierArrivals = Map.of();
  private Map<String, Long> nextArrivals = new HashMap<>();
  private long reachedBytes;
  private boolean complete = true;

  record Result(List<Reached> rows, boolean complete) {}

  /** {@code maxDegree} is {@link Integer#MAX_VALUE} if there is none. */
  ReachSearch(LinkQueryContext context, ChainRule rule, int maxHops, int maxDegree, int limit) {
    this.traversal = Traversal.forward(rule);
    this.context = context;
    this.maxHops = maxHops;
    this.maxDegree = maxDegree;
    this.limit = limit;
  }

  /** The start must be an entity. */
  CompletableFuture<Result> from(String start) {
    reached.put(start, new Reached(start, 0, null));
    bestArrivals.put(start, Traversal.START);
    nextArrivals.put(start, Traversal.START);
    return level(1).thenApply(_ -> new Result(List.copyOf(reached.values()), complete));
  }

  private CompletableFuture<Boolean> level(int hops) {
    frontierArrivals = nextArrivals;
    nextArrivals = new HashMap<>();
    // Sorted names are near each other in the index.
    List<String> frontier = frontierArrivals.keySet().stream().sorted().toList();
    return hops > maxHops || frontier.isEmpty() || !complete
        ? completedFuture(true)
        : expand(frontier, hops, MAX_NAMES_PER_REQUEST).thenCompose(_ -> level(hops + 1));
  }

  private CompletableFuture<Boolean> expand(List<String> frontier, int hops, int atOnce) {
    if (frontier.isEmpty() || !complete) {
      return completedFuture(true);
    }
    List<String> names = frontier.subList(0, Math.min(atOnce, frontier.size()));
    List<String> rest = frontier.subList(names.size(), frontier.size());
    if (hops == 1 || maxDegree == Integer.MAX_VALUE) {
      return follow(names, hops).thenCompose(_ -> expand(rest, hops, atOnce));
    }
    var degrees = new BoundedDegree(names);
    return new FrontierExpansion(context, Traversal.ANY, Map.of(), List.of(), true, degrees)
        .run()
        .thenCompose(
            finished -> {
              if (degrees.overflowed && names.size() > 1) {
                return expand(frontier, hops, Math.ceilDiv(names.size(), 4));
              }
              // A name's neighbours count only once it is known not to be a hub.
              complete &= finished && !degrees.overflowed;
              if (!traversal.equals(Traversal.ANY)) {
                // A degree counts all neighbours, but the rule allows only some of them.
                return follow(degrees.wanted(), hops).thenCompose(_ -> expand(rest, hops, atOnce));
              }
              degrees.neighbors.forEach((name, all) -> all.forEach(one -> add(one, hops, name, 0)));
              return expand(rest, hops, atOnce);
            });
  }

  private CompletableFuture<Boolean> follow(List<String> names, int hops) {
    return new FrontierExpansion(
            context, traversal, frontierArrivals, List.of(), false, new AnyDegree(names, hops))
        .run()
        .thenApply(finished -> complete &= finished);
  }

  private void add(String entity, int hops, String via, long arrival) {
    if (complete && !reached.containsKey(entity)) {
      complete = reached.size() < limit && reachedBytes < context.maxBytes();
      if (complete) {
        reached.put(entity, new Reached(entity, hops, via));
        reachedBytes += ScanMessages.bytesOf(entity);
      }
    }
    if (complete && arrival < bestArrivals.getOrDefault(entity, Long.MAX_VALUE)) {
      bestArrivals.put(entity, arrival);
      nextArrivals.put(entity, arrival);
    }
  }

  /** Goes on from every name. */
  private final class AnyDegree implements FrontierExpansion.Listener {
    private final List<String> names;
    private final int hops;

    AnyDegree(List<String> names, int hops) {
      this.names = names;
      this.hops = hops;
    }

    @Override
    public List<String> wanted() {
      return complete ? names : List.of();
    }

    @Override
    public void found(String name, int shard, Edge edge) {
      add(edge.neighbor(), hops, name, edge.arrival());
    }
  }

  /** Collects each name's neighbours, and forgets a name as soon as it has too many. */
  private final class BoundedDegree implements FrontierExpansion.Listener {
    final Map<String, Set<String>> neighbors = new LinkedHashMap<>();
    private final Map<String, String> interned = new HashMap<>();
    private long bytes;
    boolean overflowed;

    BoundedDegree(List<String> names) {
      names.forEach(name -> neighbors.put(name, new LinkedHashSet<>()));
    }

    @Override
    public List<String> wanted() {
      return overflowed ? List.of() : new ArrayList<>(neighbors.keySet());
    }

    @Override
    public void found(String name, int shard, Edge edge) {
      String neighbor = edge.neighbor();
      Set<String> known = neighbors.get(name);
      if (known == null || overflowed || known.contains(neighbor)) {
        return;
      }
      if (known.size() == maxDegree) {
        neighbors.remove(name);
        bytes -= (long) BYTES_PER_PAIR * known.size();
        return;
      }
      String same = interned.putIfAbsent(neighbor, neighbor);
      known.add(same == null ? neighbor : same);
      bytes += BYTES_PER_PAIR + (same == null ? ScanMessages.bytesOf(neighbor) : 0);
      overflowed = bytes > context.maxBytes();
    }
  }
}
