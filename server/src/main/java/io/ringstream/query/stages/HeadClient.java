package io.ringstream.query.stages;

import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.query.groups.ForestReader.Attempt;
import io.ringstream.ring.protocol.RingMessages;
import io.ringstream.ring.protocol.RingMessages.LookupRequest;
import io.ringstream.ring.protocol.RingMessages.LookupResponse;
import io.ringstream.service.QuestionTimeline;
import io.ringstream.service.QuestionTimeline.Phase;
import java.util.HashMap;
import java.util.Map;

/**
 * This node's way to the heads. A question waits for room in a {@link QuestionWindow}, and a {@link
 * QuestionGatherer} then takes it there. One loop uses it.
 */
public final class HeadClient {
  /** Any head bears so many questions at once. The nodes share them out as their least windows. */
  private static final int LEAST_OF_ALL_NODES = 512;

  private static final int LEAST_OF_ONE_NODE = 8;

  /** So many names cost the head about as much as a question does. */
  private static final int NAMES_PER_QUESTION = 64;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final QuestionGatherer gatherer;
  private final Map<Line, QuestionWindow<LookupResponse>> windows = new HashMap<>();

  /** A stale answer may be had from a ring that is behind, and no client may delay an alert. */
  private record Line(long forest, boolean allowsStale, boolean isOfCluster) {}

  public HeadClient(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.gatherer = new QuestionGatherer(endpoint, metadataCache);
  }

  /** Reads a view's generation for as long as that serves, or {@link RingMessages#MAIN_FOREST}. */
  public StagedForestReader reader(long forest) {
    return new StagedForestReader(
        endpoint,
        metadataCache,
        (attempt, allowsStale, names, request) ->
            windows
                .computeIfAbsent(new Line(forest, allowsStale, isOfCluster(attempt)), this::open)
                .ask(
                    attempt.asker(),
                    1 + names / NAMES_PER_QUESTION,
                    leftMillis -> gatherer.ask(forest, request.apply(leftMillis), leftMillis),
                    attempt.timeoutMillis()));
  }

  private static boolean isOfCluster(Attempt attempt) {
    return attempt.asker().token().equals(LookupRequest.NO_TOKEN);
  }

  private QuestionWindow<LookupResponse> open(Line line) {
    int nodes = Math.max(1, metadataCache.metadata().membership().workers().size());
    return new QuestionWindow<>(
        endpoint.loop(),
        Math.max(LEAST_OF_ONE_NODE, LEAST_OF_ALL_NODES / nodes),
        HeadClient::waitForLinksMillis,
        () -> windows.remove(line));
  }

  /** The head counts a stale answer's vain wait for links as part of its lookup. */
  private static long waitForLinksMillis(LookupResponse answer) {
    QuestionTimeline timeline = answer.timeline();
    return timeline == null
        ? 0
        : (long) timeline.millis(Phase.EARLIER)
            + timeline.millis(Phase.ROUND)
            + (answer.readView().stale() ? timeline.millis(Phase.LOOKUP) : 0);
  }
}
