package io.ringstream.query.groups;

import io.ringstream.api.Answer;
import io.ringstream.api.Freshness;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.service.QuestionTimeline;
import io.ringstream.service.ReplyMemory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that questions know of one view's forest. Every answer is exact at one watermark, and comes
 * from the generation that serves there.
 *
 * <p>A call is one attempt. It fails with an {@code RpcException} if the forest changes under it or
 * a node is silent, and may then be repeated. A {@code Refusal} is for the client. Only the main
 * loop may call. Cursors belong to the reader that gave them, and are null for a first page.
 */
public interface ForestReader {
  /** What every question has. {@code asker} is limited to a fair share of the forest's time. */
  record Attempt(
      Freshness freshness,
      ClientKey asker,
      ReplyMemory memory,
      Consumer<QuestionTimeline> timed,
      long timeoutMillis) {}

  /** A chain of tree links, and where the shards' links end at its watermark. */
  record TreePath(Answer.Chain chain, QuerySnapshot snapshot) {}

  /** The group of each name, and the shards' positions at the same watermark. */
  CompletableFuture<QuerySnapshot> resolve(List<String> names, Attempt attempt);

  CompletableFuture<Answer.Summary> summary(Attempt attempt);

  /** A page of a group's members and, if wanted, of the links of its spanning tree. */
  CompletableFuture<Answer.Tree> members(
      String entity, int limit, boolean withLinks, @Nullable String cursor, Attempt attempt);

  /** The first links of the chain that joins two entities in their group's spanning tree. */
  CompletableFuture<TreePath> path(String a, String b, int limit, Attempt attempt);

  CompletableFuture<Answer.Histogram> histogram(Attempt attempt);

  /** The largest of the groups that have at least {@code minSize} members. */
  CompletableFuture<Answer.Groups> largestGroups(long minSize, int limit, Attempt attempt);

  CompletableFuture<Answer.Groups> smallGroups(
      long maxSize, int limit, @Nullable String cursor, Attempt attempt);
}
