package io.ringstream.controller.build;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.ListSources;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TableFold;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.Reach;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reach of a build's jobs. Where a formula gives none, the shards list the sources of its
 * links. Those names may be about to be cut, so they are never committed: a new controller lists
 * them again, and finds the same.
 */
final class ReachSurvey {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long RETRY_MILLIS = 100;

  // It gives up before it has added much to the build from all links that follows.
  private static final int POSITIONS_PER_LINK_READ = 32;
  private static final long MIN_LINKS_READ = 200_000;

  private final LoopRpc endpoint;
  private final Supplier<ClusterMetadata> metadata;
  private final Runnable onReply;
  private @Nullable Reach reach;
  private int openShards;

  /** It has failed from the start if {@code changes} is null. */
  ReachSurvey(
      LoopRpc endpoint,
      Supplier<ClusterMetadata> metadata,
      TableFold.Earlier earlier,
      @Nullable JobChanges changes,
      Runnable onReply) {
    this.endpoint = endpoint;
    this.metadata = metadata;
    this.onReply = onReply;
    reach = changes == null ? null : changes.known();
    if (changes != null && !changes.others().isEmpty()) {
      var wanted = new Formula.Or(changes.others());
      for (int shard = 0; shard < earlier.positions().length; shard++) {
        long end = earlier.positions()[shard];
        if (end > 0) {
          openShards++;
          long linksLeft = Math.max(MIN_LINKS_READ, end / POSITIONS_PER_LINK_READ);
          ask(new ListSources(earlier.generation(), shard, 0, end, wanted), linksLeft, 0);
        }
      }
    }
  }

  /** Empty while it goes on, or once it has failed. */
  Optional<Reach> reach() {
    return Optional.ofNullable(reach).filter(_ -> openShards == 0);
  }

  /** Whether the jobs touch too many names, or their links take too long to find. */
  boolean hasFailed() {
    return reach == null;
  }

  void close() {
    reach = null;
  }

  private void ask(ListSources request, long linksLeft, int failures) {
    if (hasFailed()) {
      return;
    }
    ClusterMetadata now = metadata.get();
    List<Integer> replicas =
        now.fittestFirst(now.placements().placement(request.shard()).holders());
    endpoint
        .loop()
        .when(
            endpoint
                .peers()
                .call(replicas.get(failures % replicas.size()), request, TIMEOUT_MILLIS),
            reply -> take(request, reply, linksLeft - reply.linksRead(), failures),
            _ -> endpoint.loop().after(RETRY_MILLIS, () -> ask(request, linksLeft, failures + 1)));
  }

  private void take(ListSources asked, ListSources.Sources reply, long linksLeft, int failures) {
    if (hasFailed()) {
      return;
    }
    reach = requireNonNull(reach).plus(reply.names()).orElse(null);
    if (reply.reached() == asked.to()) {
      openShards--;
    } else if (linksLeft < 0) {
      reach = null;
    } else {
      ask(
          new ListSources(
              asked.generation(), asked.shard(), reply.reached(), asked.to(), asked.formula()),
          linksLeft,
          failures);
    }
    onReply.run();
  }
}
