package io.ringstream.query.links;

import static io.ringstream.query.links.EarliestLinks.ALWAYS;
import static io.ringstream.query.links.EarliestLinks.NEVER;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.ringstream.api.Answer;
import io.ringstream.api.ChainRule;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.model.LinkAddress;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.query.links.EarliestLinks.Edge;
import io.ringstream.query.links.EarliestLinks.Reached;
import io.ringstream.service.ReplyMemory;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.FindLinksAt;
import io.ringstream.shard.scan.Traversal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers when two entities became connected, and how a group grew, at one snapshot.
 *
 * @param members lists the group of the snapshot's first name, if that is small enough
 */
record TimeQuestions(
    LinkQueryContext context, ReplyMemory memory, Supplier<CompletableFuture<List<String>>> members)
    implements FloodSearch.Source {
  private static final int MAX_JOINED = 100;

  /** If the time runs out, the events whose links have been fetched are the earliest. */
  private static final int EVENTS_PER_FETCH = 1_000;

  /** From the start of all time, a search in the order of time arrives by the earliest link. */
  private static final Traversal EARLIEST = Traversal.forward(new ChainRule(false, true));

  /** An event of a history, before its link has been fetched. */
  record Step(Edge link, int size, List<String> joined) {}

  @Override
  public CompletableFuture<Boolean> expand(FrontierExpansion.Listener listener) {
    Map<String, Long> arrivals = Maps.asMap(Set.copyOf(listener.wanted()), _ -> Traversal.START);
    return new FrontierExpansion(context, EARLIEST, arrivals, List.of(), true, listener).run();
  }

  @Override
  public CompletableFuture<List<String>> likelyMembers() {
    return members.get().exceptionally(_ -> List.of());
  }

  @Override
  public boolean hasTime() {
    return context.hasTime();
  }

  CompletableFuture<Answer.When> when(String a, String b, List<String> unknown) {
    boolean connected = unknown.isEmpty() && !context.areApart();
    if (!connected || a.equals(b)) {
      return completedFuture(when(connected, unknown, null, true));
    }
    return FloodSearch.closingLink(this, context.maxBytes(), a, b)
        .thenCompose(closing -> fetch(closing.stream().toList()))
        .thenApply(
            links ->
                when(
                    true,
                    unknown,
                    links.values().stream().findAny().orElse(null),
                    !links.isEmpty()));
  }

  private Answer.When when(
      boolean connected, List<String> unknown, @Nullable Link link, boolean complete) {
    QuerySnapshot at = context.snapshot();
    Instant since = link == null ? null : link.time();
    return new Answer.When(
        at.watermark(), at.stale(), at.mutes(), connected, unknown, since, link, complete);
  }

  CompletableFuture<Answer.History> history(String entity, int maxSize, List<String> unknown) {
    if (!unknown.isEmpty()) {
      return completedFuture(history(List.of(), NEVER, unknown));
    }
    return FloodSearch.growth(this, context.maxBytes(), entity, maxSize)
        .thenCompose(
            growth -> {
              if (growth.until() == ALWAYS) {
                throw Refusal.unavailable(
                    "The entity's own links could not be read in time. Ask again, or about fewer links, with a view or where.");
              }
              return addEvents(new ArrayList<>(), stepsOf(growth), growth.until());
            });
  }

  /** One step for each time at which the group grew. The start joins with its first link. */
  static List<Step> stepsOf(FloodSearch.Growth growth) {
    var steps = new ArrayList<Step>();
    Edge link = growth.firstLink();
    if (link == null || link.millis >= growth.until()) {
      return steps;
    }
    var joined = new ArrayList<String>();
    int size = 0;
    for (Reached member : growth.members()) {
      if (member.since() > link.millis) {
        steps.add(new Step(link, size, List.copyOf(joined)));
        link = requireNonNull(member.by());
        joined.clear();
      }
      size++;
      if (joined.size() < MAX_JOINED) {
        joined.add(member.node().name);
      }
    }
    steps.add(new Step(link, size, List.copyOf(joined)));
    return steps;
  }

  private CompletableFuture<Answer.History> addEvents(
      List<Answer.Event> events, List<Step> left, long untilMillis) {
    if (left.isEmpty()) {
      return completedFuture(history(events, untilMillis, List.of()));
    }
    List<Step> some = left.subList(0, Math.min(EVENTS_PER_FETCH, left.size()));
    return fetch(some.stream().map(Step::link).toList())
        .thenCompose(
            links -> {
              for (Step step : some) {
                Link link = links.get(step.link().address);
                if (link == null) {
                  return completedFuture(history(events, step.link().millis, List.of()));
                }
                events.add(new Answer.Event(link.time(), step.size(), step.joined(), link));
                memory.add(step.joined().stream().mapToLong(ScanMessages::bytesOf).sum());
              }
              return addEvents(events, left.subList(some.size(), left.size()), untilMillis);
            });
  }

  private Answer.History history(
      List<Answer.Event> events, long untilMillis, List<String> unknown) {
    QuerySnapshot at = context.snapshot();
    Instant stoppedAt = untilMillis == NEVER ? null : Instant.ofEpochMilli(untilMillis);
    return new Answer.History(at.watermark(), at.stale(), at.mutes(), events, stoppedAt, unknown);
  }

  /** Those links by their addresses, as far as there is time. */
  private CompletableFuture<Map<Long, Link>> fetch(List<Edge> wanted) {
    var links = new HashMap<Long, Link>();
    return context
        .forEachShard(
            shard ->
                fetch(
                    shard,
                    wanted.stream()
                        .filter(edge -> LinkAddress.shard(edge.address) == shard)
                        .mapToLong(edge -> LinkAddress.position(edge.address))
                        .sorted()
                        .toArray(),
                    links))
        .thenApply(_ -> links);
  }

  private CompletableFuture<Boolean> fetch(int shard, long[] positions, Map<Long, Link> links) {
    if (positions.length == 0 || !context.hasTimeToFetch()) {
      return completedFuture(true);
    }
    return context
        .ask(shard, (scope, budget) -> new FindLinksAt(scope, budget, positions))
        .thenCompose(
            found -> {
              links.putAll(found.links());
              memory.add(found.links().values().stream().mapToLong(ScanMessages::bytesOf).sum());
              return fetch(
                  shard, Arrays.copyOfRange(positions, found.read(), positions.length), links);
            });
  }
}
