package io.ringstream.query.links;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Link;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.query.links.LinkQueryContext.Probe;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.Edge;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import io.ringstream.shard.scan.Traversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds a shortest chain by a breadth-first search from both ends.
 *
 * <p>Each side holds complete levels only, and no chain is shorter than their depths plus one. So
 * any link between their frontiers that the rule allows completes a shortest chain. Looking for
 * that link needs no memory, and reads only chunks that name both frontiers. So it comes first at
 * every level, and a hub is expanded only when that cannot be avoided.
 *
 * <p>A frontier has the entities whose best {@link Traversal arrival} its level improved. If times
 * must be in order, an entity can so be in several levels. A shortest chain still visits none
 * twice, because it would stay in order without the loop.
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

  /** How an entity was reached: by the link at that position, after the step {@code before}. */
  private record Step(@Nullable Step before, int shard, long position, long arrival) {}

  /** The search for a link between the frontiers. {@code leftEnd} is empty if none was found. */
  private record Meeting(Probe probe, String leftEnd) {}

  private static final class Side {
    final String start;
    final Traversal traversal;

    /** The step with the best arrival at each entity but the start. */
    final Map<String, Step> steps = new HashMap<>();

    List<String> frontier;

    /** Its next level did not fit. */
    boolean stuck;

    Side(String start, Traversal traversal) {
      this.start = start;
      this.traversal = traversal;
      frontier = List.of(start);
    }

    Map<String, Long> arrivals() {
      return steps.isEmpty()
          ? Map.of(start, Traversal.START)
          : Maps.transformValues(steps, Step::arrival);
    }

    /** The steps from an entity back to the start. */
    List<Step> back(String entity) {
      var path = new ArrayList<Step>();
      for (Step step = steps.get(entity); step != null; step = step.before()) {
        path.add(step);
      }
      return path;
    }
  }

  /** {@code a} and {@code b} must differ. */
  ShortestPathSearch(
      LinkQueryContext context, ChainRule rule, String a, String b, int limit, ReplyMemory memory) {
    this.memory = memory;
    this.context = context;
    this.limit = limit;
    left = new Side(a, Traversal.forward(rule));
    right = new Side(b, new Traversal(rule, true));
  }

  /** Looks only for chains of at most {@code maxLinks}. */
  CompletableFuture<Result> find(int maxLinks) {
    return meet()
        .thenCompose(
            meeting -> {
              Probe probe = meeting.probe();
              if (probe.link() != null) {
                return chainThrough(probe.link(), meeting.leftEnd());
              }
              fewestLinks += probe.finished() ? 1 : 0;
              return probe.finished() && fewestLinks <= maxLinks ? deepen(maxLinks) : gaveUp();
            });
  }

  private CompletableFuture<Meeting> meet() {
    if (left.traversal.equals(Traversal.ANY)) {
      // Any link will do, so each shard can stop at its first.
      return context.anyLink(left.frontier, right.frontier).thenApply(this::meeting);
    }
    var bridge = new Bridge();
    return expand(left, right.frontier, bridge).thenCompose(bridge::meeting);
  }

  private Meeting meeting(Probe probe) {
    Link link = probe.link();
    if (link == null) {
      return new Meeting(probe, "");
    }
    return new Meeting(probe, left.frontier.contains(link.src()) ? link.src() : link.dst());
  }

  private CompletableFuture<Boolean> expand(
      Side side, List<String> others, FrontierExpansion.Listener listener) {
    return new FrontierExpansion(context, side.traversal, side.arrivals(), others, false, listener)
        .run();
  }

  private CompletableFuture<Result> deepen(int maxLinks) {
    boolean leftIsSmaller = left.frontier.size() <= right.frontier.size();
    Side side = right.stuck || (leftIsSmaller && !left.stuck) ? left : right;
    if (side.stuck) {
      return gaveUp();
    }
    var level = new Level(side);
    return expand(side, List.of(), level)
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

  private CompletableFuture<Result> chainThrough(Link middle, String leftEnd) {
    List<Step> before = left.back(leftEnd).reversed();
    var steps = new ArrayList<>(before);
    steps.addAll(right.back(middle.src().equals(leftEnd) ? middle.dst() : middle.src()));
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
    public void found(String name, int shard, Edge edge) {
      String neighbor = edge.neighbor();
      Step best = steps.containsKey(neighbor) ? steps.get(neighbor) : side.steps.get(neighbor);
      if (side.stuck
          || neighbor.equals(side.start)
          || (best != null && best.arrival() <= edge.arrival())) {
        return;
      }
      var step = new Step(side.steps.get(name), shard, edge.position(), edge.arrival());
      if (steps.put(neighbor, step) == null) {
        levelBytes += ScanMessages.bytesOf(neighbor);
        side.stuck = bytes + levelBytes > context.maxBytes();
      }
    }
  }

  /** Waits for a link from the left frontier that reaches the right one early enough. */
  private final class Bridge implements FrontierExpansion.Listener {
    private final Map<String, Long> rightArrivals = right.arrivals();
    private @Nullable Step step;
    private String leftEnd = "";

    @Override
    public List<String> wanted() {
      return step == null ? left.frontier : List.of();
    }

    @Override
    public void found(String name, int shard, Edge edge) {
      if (step == null
          && Traversal.meet(edge.arrival(), requireNonNull(rightArrivals.get(edge.neighbor())))) {
        step = new Step(null, shard, edge.position(), edge.arrival());
        leftEnd = name;
      }
    }

    CompletableFuture<Meeting> meeting(boolean finished) {
      return step == null
          ? completedFuture(new Meeting(new Probe(null, finished), leftEnd))
          : fetch(step).thenApply(link -> new Meeting(new Probe(link, true), leftEnd));
    }
  }
}
