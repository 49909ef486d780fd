package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ReportCutSearch;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.Formula;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for a link that the next cut would drop, so that a cut which drops none needs no build.
 * It stops at the first. It works on the active controller's node, and reports each turn.
 */
final class CutSearcher {
  private static final long CHECK_EVERY_MILLIS = 300;
  private static final long TIMEOUT_MILLIS = 3_000;

  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final LinkCounter links;
  private final ControllerClient controller;
  private final BooleanSupplier leads;
  private @Nullable Search reached;
  private boolean isBusy;

  /** The links in that cut's scope, as they are at one watermark. */
  private record Search(JobRecord cut, ReadResponse at, List<MatchTally> shards) {
    static Search empty(JobRecord cut, ReadResponse at) {
      return new Search(
          cut, at, LongStream.of(cut.positions()).mapToObj(MatchTally.EMPTY::extendedTo).toList());
    }

    boolean hasFound() {
      return shards.stream().anyMatch(shard -> shard.matching() > 0);
    }

    boolean dropsNothing() {
      return !hasFound() && shards.stream().allMatch(MatchTally::isComplete);
    }

    ReportCutSearch report() {
      long held = shards.stream().mapToLong(MatchTally::held).sum();
      return new ReportCutSearch(cut.number(), at.watermark(), dropsNothing(), held);
    }
  }

  CutSearcher(
      EventLoop loop,
      MetadataCache metadataCache,
      LinkCounter links,
      ControllerClient controller,
      BooleanSupplier leads) {
    this.loop = loop;
    this.metadataCache = metadataCache;
    this.links = links;
    this.controller = controller;
    this.leads = leads;
  }

  void start() {
    metadataCache.watch(loop, _ -> check());
    loop.afterEvery(CHECK_EVERY_MILLIS, this::check);
  }

  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    if (!isBusy && metadata != null && leads.getAsBoolean()) {
      new JobQueue(metadata).nextToSearch().ifPresent(cut -> searchOn(metadata, cut));
    }
  }

  private void searchOn(ClusterMetadata metadata, JobRecord cut) {
    Search earlier = reached != null && reached.cut().number() == cut.number() ? reached : null;
    ForestGeneration building = metadata.forests().building();
    // To end the cut would make the jobs that share its build start again.
    boolean isShared = building != null && building.jobsThrough() > cut.number();
    if (isShared || (earlier != null && earlier.hasFound())) {
      return;
    }
    isBusy = true;
    CompletableFuture<Search> from =
        earlier != null
            ? completedFuture(earlier)
            : links.readPresent().thenApply(present -> Search.empty(cut, present));
    loop.when(from.thenCompose(this::takeTurn), this::report, _ -> isBusy = false);
  }

  private CompletableFuture<Search> takeTurn(Search from) {
    if (from.dropsNothing()) {
      return completedFuture(from);
    }
    JobSpec cut = from.cut().spec();
    Formula held = cut.pinnedHeld().orElse(new Formula.Constant(false));
    return links
        .takeTurn(cut.formula(), held, CountMatches.Only.FIRST_MATCH, from.shards(), from.at())
        .thenApply(shards -> new Search(from.cut(), from.at(), shards));
  }

  private void report(Search search) {
    reached = search;
    loop.when(
        controller.call(search.report(), TIMEOUT_MILLIS),
        _ -> {
          isBusy = false;
          if (!search.dropsNothing()) {
            check();
          }
        },
        _ -> isBusy = false);
  }
}
