package io.ringstream.node;

import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.StopMessages.AskIfStopping;
import io.ringstream.controller.protocol.StopMessages.StopState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node that has been told to stop may exit. Its heartbeats say that it is stopping,
 * the controller lists it so in the metadata, and all work then leaves it as it leaves a slow node.
 * This only saves time: the exit itself is a crash, and is safe at any moment.
 */
public final class PlannedStop {
  /** Less than the ten seconds after which Docker kills a container. */
  public static final long LIMIT_MILLIS = 8_000;

  private static final Logger LOG = LoggerFactory.getLogger(PlannedStop.class);
  private static final long CHECK_EVERY_MILLIS = 25;
  private static final long ASK_MILLIS = 2_000;

  /** For the requests under way to finish, and for their clients to turn to other nodes. */
  private static final long IDLE_MILLIS = 500;

  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final Supplier<NodeReport> report;
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private final Set<Integer> asking = new HashSet<>();
  private final Set<Integer> stoppingOrGone = new HashSet<>();
  private long lastBusyMillis;

  /** Why the node waits no longer. */
  public enum Outcome {
    HANDED_OVER("it has handed over its work"),
    CLUSTER_STOPS("too few others are running to take over its work"),
    OUT_OF_TIME("it could not hand over all its work in time");

    private final String why;

    Outcome(String why) {
      this.why = why;
    }
  }

  PlannedStop(
      LoopRpc endpoint,
      MetadataCache metadataCache,
      ControllerClient controller,
      Supplier<NodeReport> report) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.report = report;
    endpoint
        .peers()
        .serve(
            AskIfStopping.class,
            _ -> CompletableFuture.completedFuture(new StopState(controller.isStopping())));
  }

  /** Any thread may call, once. */
  CompletableFuture<Outcome> begin() {
    controller.announceStop();
    endpoint
        .loop()
        .execute(
            () -> {
              lastBusyMillis = endpoint.loop().nowMillis();
              stoppingOrGone.add(endpoint.self());
              endpoint.loop().after(LIMIT_MILLIS, () -> end(Outcome.OUT_OF_TIME));
              check();
            });
    return outcome;
  }

  private void check() {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata == null || metadata.membership().member(endpoint.self()).isEmpty()) {
      end(Outcome.HANDED_OVER);
      return;
    }
    List<Integer> members = metadata.placements().control().members();
    if (2 * members.stream().filter(stoppingOrGone::contains).count() >= members.size()) {
      end(Outcome.CLUSTER_STOPS);
    } else if (hasWork(metadata)) {
      lastBusyMillis = endpoint.loop().nowMillis();
    } else if (endpoint.loop().nowMillis() - lastBusyMillis >= IDLE_MILLIS) {
      end(Outcome.HANDED_OVER);
    }
    if (!outcome.isDone()) {
      members.forEach(this::ask);
      endpoint.loop().after(CHECK_EVERY_MILLIS, this::check);
    }
  }

  /** The members are asked directly, because the controller may have stopped already. */
  private void ask(int member) {
    if (member != endpoint.self() && asking.add(member)) {
      endpoint
          .loop()
          .when(
              endpoint.peers().call(member, new AskIfStopping(), ASK_MILLIS),
              state -> note(member, state.isStopping()),
              _ -> note(member, true));
    }
  }

  private void note(int member, boolean isStoppingOrGone) {
    asking.remove(member);
    if (isStoppingOrGone) {
      stoppingOrGone.add(member);
    } else {
      stoppingOrGone.remove(member);
    }
  }

  private boolean hasWork(ClusterMetadata metadata) {
    return !metadata.membership().stopping().contains(endpoint.self())
        || metadata.forests().generations().stream()
            .anyMatch(generation -> generation.ring().runsOn(endpoint.self()))
        || report.get().copies().stream()
            .anyMatch(
                replica -> replica.leads() && !metadataCache.fitToLead(replica.group()).isEmpty());
  }

  private void end(Outcome reached) {
    if (!outcome.isDone()) {
      LOG.info("Node {} stops: {}", endpoint.self(), reached.why);
      outcome.complete(reached);
    }
  }
}
