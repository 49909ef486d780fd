package io.ringstream.query.groups;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.QuestionTimeline;
import io.ringstream.service.ReplyMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers questions about groups. Any thread may call. */
public final class GroupQueryService implements ClusterApi.Questions {
  private static final long TIMEOUT_MILLIS = 4_000;
  private static final long RETRY_MILLIS = 30;
  private static final long MIN_ATTEMPT_MILLIS = 800;

  private final LoopRpc endpoint;
  private final ForestReader forest;
  private final ClientKey asker;
  private final ReplyMemory memory;
  private final Consumer<QuestionTimeline> timed;

  /** {@code token} stands for the questions that nodes ask by themselves. */
  public GroupQueryService(LoopRpc endpoint, ForestReader forest, String token) {
    this(endpoint, forest, new ClientKey(token, ""), ReplyMemory.unlimited(), _ -> {});
  }

  private GroupQueryService(
      LoopRpc endpoint,
      ForestReader forest,
      ClientKey asker,
      ReplyMemory memory,
      Consumer<QuestionTimeline> timed) {
    this.endpoint = endpoint;
    this.forest = forest;
    this.asker = asker;
    this.memory = memory;
    this.timed = timed;
  }

  @Override
  public GroupQueryService askedBy(ClientKey asker, ReplyMemory memory) {
    return new GroupQueryService(endpoint, forest, asker, memory, timed);
  }

  @Override
  public GroupQueryService timedBy(Consumer<QuestionTimeline> listener) {
    return new GroupQueryService(endpoint, forest, asker, memory, listener);
  }

  @Override
  public CompletableFuture<Answer.Connected> connected(String a, String b, Freshness freshness) {
    return lookup(List.of(a, b), freshness)
        .thenApply(
            found -> {
              String group = found.entities().getFirst().group();
              return new Answer.Connected(
                  found.watermark(),
                  found.stale(),
                  found.mutes(),
                  group != null && group.equals(found.entities().getLast().group()),
                  found.entities().stream()
                      .filter(it -> it.group() == null)
                      .map(Answer.Entity::entity)
                      .distinct()
                      .toList());
            });
  }

  @Override
  public CompletableFuture<Answer.Group> group(String entity, Freshness freshness) {
    return lookup(List.of(entity), freshness)
        .thenApply(
            found -> {
              Answer.Entity only = found.entities().getFirst();
              return new Answer.Group(
                  found.watermark(),
                  found.stale(),
                  found.mutes(),
                  only.group(),
                  only.size(),
                  only.group() == null ? List.of(entity) : List.of());
            });
  }

  @Override
  public CompletableFuture<Answer.Lookup> lookup(List<String> entities, Freshness freshness) {
    return snapshot(entities, freshness)
        .thenApply(at -> new Answer.Lookup(at.watermark(), at.stale(), at.mutes(), at.entities()));
  }

  /** Like {@link #lookup}, with all that is needed to read the links at the same watermark. */
  public CompletableFuture<QuerySnapshot> snapshot(List<String> entities, Freshness freshness) {
    return ask(freshness, attempt -> forest.resolve(entities, attempt));
  }

  @Override
  public CompletableFuture<Answer.Summary> summary(Freshness freshness) {
    return ask(freshness, forest::summary);
  }

  @Override
  public CompletableFuture<Answer.Members> members(
      String entity, int limit, @Nullable String cursor, Freshness freshness) {
    return ask(freshness, attempt -> forest.members(entity, limit, false, cursor, attempt))
        .thenApply(
            page ->
                new Answer.Members(
                    page.watermark(),
                    page.stale(),
                    page.mutes(),
                    page.group(),
                    page.size(),
                    page.members(),
                    page.next(),
                    page.group() == null ? List.of(entity) : List.of()));
  }

  @Override
  public CompletableFuture<Answer.Tree> tree(
      String entity, int limit, @Nullable String cursor, Freshness freshness) {
    return ask(freshness, attempt -> forest.members(entity, limit, true, cursor, attempt));
  }

  @Override
  public CompletableFuture<Answer.Chain> path(String a, String b, int limit, Freshness freshness) {
    return treePath(a, b, limit, freshness).thenApply(ForestReader.TreePath::chain);
  }

  /** Like {@link #path}, with all that is needed to read the links at the same watermark. */
  public CompletableFuture<ForestReader.TreePath> treePath(
      String a, String b, int limit, Freshness freshness) {
    return ask(freshness, attempt -> forest.path(a, b, limit, attempt));
  }

  @Override
  public CompletableFuture<Answer.Histogram> histogram(Freshness freshness) {
    return ask(freshness, forest::histogram);
  }

  @Override
  public CompletableFuture<Answer.Groups> largestGroups(int limit, Freshness freshness) {
    return ask(freshness, attempt -> forest.largestGroups(1, limit, attempt));
  }

  @Override
  public CompletableFuture<Answer.Groups> smallGroups(
      long maxSize, int limit, @Nullable String cursor, Freshness freshness) {
    return ask(freshness, attempt -> forest.smallGroups(maxSize, limit, cursor, attempt));
  }

  /** Starts over whenever the forest changes under a question, until time is up. */
  private <T> CompletableFuture<T> ask(
      Freshness freshness, Function<ForestReader.Attempt, CompletableFuture<T>> question) {
    return retry(
        leftMillis ->
            question.apply(new ForestReader.Attempt(freshness, asker, memory, timed, leftMillis)),
        endpoint.loop().nowMillis() + TIMEOUT_MILLIS);
  }

  private <T> CompletableFuture<T> retry(
      Function<Long, CompletableFuture<T>> attempt, long deadlineMillis) {
    EventLoop loop = endpoint.loop();
    return loop.submitReadOnly(() -> attempt.apply(deadlineMillis - loop.nowMillis()))
        .exceptionallyCompose(
            failure ->
                RpcException.cause(failure) instanceof RpcException
                        && deadlineMillis - loop.nowMillis() > MIN_ATTEMPT_MILLIS
                    ? loop.pause(RETRY_MILLIS).thenCompose(_ -> retry(attempt, deadlineMillis))
                    : failedFuture(failure));
  }
}
