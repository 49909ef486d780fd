package io.ringstream.query.links;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.ringstream.api.Link;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a shortest chain by a breadth-first search from both ends.
 *
 * <p>Each side holds complete levels only, and the two sides have no entity in common. So no chain
 * is shorter than their depths plus one, and any link between their frontiers completes a shortest
 * chain. Looking for that link needs no memory, and reads only chunks that name both frontiers. So
 * it comes first at every level, and a hub is expanded only when that cannot be avoided.
 */
final class ShortestPathSearch {
  private static final int FETCHES_AT_ONCE = 8;

  private final LinkQueryContext context;
  private final Side left;
  private final Side right;
  private final int limit;
  private final ReplyMemory memory;
  private int fewestLinks = 1;
  private long bytes;

  /** How a search ended. */
  sealed interface Result {}

  /** The first links of a shortest chain, and whether there are more. */
  record Found(List<Link> links, boolean truncated) implements Result {}

  record NoChain() implements Result {}

  /** The time or the memory ran out. No chain has fewer than {@code fewestLinks}. */
  record GaveUp(int fewestLinks) implements Result {}

  /** How an entity was reached: by the link at that position, from {@code via}. */
  private record Step(String entity, String via, int shard, long position) {}

  private static final class Side {
    final String start;
    final Map<String, Step> steps = new HashMap<>();
    List<String> frontier;

    /** Its next level did not fit. */
    boolean stuck;

    Side(String start) {
      this.start = start;
      frontier = List.of(start);
    }

    boolean has(String entity) {
      return entity.equals(start) || steps.containsKey(entity);
    }

    /** The steps from an entity back to the start. */
    List<Step> back(String entity) {
      var path = new ArrayList<Step>();
      for (String at = entity; !at.equals(start); at = path.getLast().via()) {
        path.add(requireNonNull(steps.get(at)));
      }
      return path;
    }
  }

  /** {@code a} and {@code b} must differ. */
  ShortestPathSearch(LinkQueryContext context, String a, String b, int limit, ReplyMemory memory) {
    this.memory = memory;
    this.context = context;
    this.limit = limit;
    left = new Side(a);
    right = new Side(b);
  }

  /** Looks only for chains of at most {@code maxLinks}. */
  CompletableFuture<Result> find(int maxLinks) {
    return context
        .anyLink(left.frontier, right.frontier)
        .thenCompose(
            probe -> {
              if (probe.link() != null) {
                return chainThrough(probe.link());
              }
              fewestLinks += probe.finished() ? 1 : 0;
              return probe.finished() && fewestLinks <= maxLinks ? deepen(maxLinks) : gaveUp();
            });
  }

  private CompletableFuture<Result> deepen(int maxLinks) {
    boolean leftIsSmaller = left.frontier.size() <= right.frontier.size();
    Side side = right.stuck || (leftIsSmaller && !left.stuck) ? left : right;
    if (side.stuck) {
      return gaveUp();
    }
    var level = new Level(side);
    return new FrontierExpansion(context, false, level)
        .run()
        .thenCompose(
            finished -> {
              if (!finished) {
                return gaveUp();
              }
              if (side.stuck) {
                return deepen(maxLinks);
              }
              side.steps.putAll(level.steps);
              side.frontier = List.copyOf(level.steps.keySet());
              bytes += level.levelBytes;
              return side.frontier.isEmpty() ? completedFuture(new NoChain()) : find(maxLinks);
            });
  }

  private CompletableFuture<Result> gaveUp() {
    return completedFuture(new GaveUp(fewestLinks));
  }

  private CompletableFuture<Result> chainThrough(Link middle) {
    boolean forward = left.has(middle.src());
    List<Step> before = left.back(forward ? middle.src() : middle.dst()).reversed();
    var steps = new ArrayList<>(before);
    steps.addAll(right.back(forward ? middle.dst() : middle.src()));
    var links = new ArrayList<Link>();
    CompletableFuture<Boolean> fetched = completedFuture(true);
    for (List<Step> some :
        Lists.partition(steps.subList(0, Math.min(limit, steps.size())), FETCHES_AT_ONCE)) {
      fetched =
          fetched
              .thenCompose(_ -> Futures.all(some.stream().map(this::fetch).toList()))
              .thenApply(links::addAll);
    }
    return fetched.thenApply(
        _ -> {
          links.add(Math.min(before.size(), links.size()), middle);
          return new Found(links.stream().limit(limit).toList(), steps.size() >= limit);
        });
  }

  /** The link passed the filter, so it is the first in the scope from its own position on. */
  private CompletableFuture<Link> fetch(Step step) {
    return context
        .ask(
            step.shard(),
            (scope, budget) ->
                new FindLinks(scope, budget, step.position(), List.of(), List.of(), 1))
        .thenApply(
            found -> {
              Link link = found.links().getFirst();
              memory.add(ScanMessages.bytesOf(link));
              return link;
            });
  }

  /** The next level of one side, which is dropped unless it is completed. */
  private final class Level implements FrontierExpansion.Listener {
    final Map<String, Step> steps = new LinkedHashMap<>();
    private final Side side;
    long levelBytes;

    Level(Side side) {
      this.side = side;
    }

    @Override
    public List<String> wanted() {
      return side.stuck ? List.of() : side.frontier;
    }

    @Override
    public void found(String name, String neighbor, int shard, long position) {
      if (!side.stuck && !side.has(neighbor) && !steps.containsKey(neighbor)) {
        steps.put(neighbor, new Step(neighbor, name, shard, position));
        levelBytes += ScanMessages.bytesOf(neighbor);
        side.stuck = bytes + levelBytes > context.maxBytes();
      }
    }
  }
}
