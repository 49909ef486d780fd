package io.ringstream.controller.job;

import com.google.common.math.LongMath;
import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.VanishedLinks;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sets and removes policies, and ends the cuts whose grounds have gone. */
public final class PolicyUpdater {
  private static final int MAX_POLICIES = 16;

  /** Cuts of up to one link in this many of a quota are ignored, or they could starve aging. */
  private static final long NEGLIGIBLE = 1_000;

  private PolicyUpdater() {}

  /**
   * A policy that is set again as it stands keeps its time, its cut and its count of failures,
   * unless that ends a doubt.
   */
  public static void set(NextControllerState pendingState, SetPolicy request) {
    var policies = new TreeMap<>(pendingState.metadata().retention().policies());
    policies.put(
        request.id(),
        new StoredPolicy(
            request.policy(),
            request.by(),
            request.atMillis(),
            pendingState.metadata().jobs().placed()));
    if (policies.size() > MAX_POLICIES) {
      throw new Refusal(
          Code.CONFLICT, "There are " + MAX_POLICIES + " policies already: remove one.");
    }
    if (takesEffect(pendingState, request)) {
      pendingState.reviseIfItFits(pendingState.metadata().withPolicies(policies));
      cancelCuts(pendingState, request.id());
    }
  }

  public static boolean takesEffect(NextControllerState pendingState, SetPolicy request) {
    ClusterMetadata metadata = pendingState.metadata();
    StoredPolicy known = metadata.retention().policies().get(request.id());
    return known == null
        || known.mustBeSetAgain()
        || !known.policy().equals(request.policy())
        || (known.atLevel(metadata.featureLevel()).doubt() != null
            && DoubtfulLinks.areConfirmedBy(request.author(), pendingState));
  }

  /** Adds a backup's policies, as far as their ids are free and there is room. */
  public static ClusterMetadata withPaused(
      ClusterMetadata metadata, Map<String, Policy> restored, StoredRestore.Request request) {
    var policies = new TreeMap<>(metadata.retention().policies());
    restored.forEach(
        (id, policy) -> {
          if (policies.size() < MAX_POLICIES) {
            policies.putIfAbsent(
                id, new StoredPolicy(policy, request.by(), request.beganMillis(), 0, true, true));
          }
        });
    return metadata.withPolicies(policies);
  }

  /** Returns whether there was such a policy. */
  public static boolean remove(NextControllerState pendingState, String id) {
    var policies = new TreeMap<>(pendingState.metadata().retention().policies());
    if (policies.remove(id) == null) {
      return false;
    }
    pendingState.revise(pendingState.metadata().withPolicies(policies));
    cancelCuts(pendingState, id);
    return true;
  }

  /** The node that decided on a policy's cut may have counted for seconds, or been paused. */
  static void requireCurrent(ClusterMetadata metadata, @Nullable PolicyDecision decision) {
    if (decision == null) {
      return;
    }
    if (!decision.policy().equals(metadata.retention().policies().get(decision.name()))
        || decision.policy().mustBeSetAgain()) {
      throw Refusal.unavailable("The policy has been changed or removed.");
    }
    if (decision.policy().policy() instanceof Policy.Aging aging
        && outdatesCount(aging, VanishedLinks.countAfter(metadata, decision.watermark()))) {
      throw Refusal.unavailable("Another cut has dropped links that it had counted.");
    }
  }

  /** Cancels aging's cuts if many links have gone since they were ordered. It then counts again. */
  static void cancelOutdatedAging(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    new JobQueue(metadata)
        .unfinishedCuts().stream()
            .filter(cut -> isOutdatedAging(metadata, cut, 0))
            .forEach(cut -> JobScheduler.end(pendingState, cut, new JobRecord.Cancelled()));
  }

  /**
   * Whether that job is a cut of aging that must not take effect.
   *
   * @param droppedBeside by the cuts that would take effect together with it
   */
  static boolean isOutdatedAging(ClusterMetadata metadata, JobRecord job, long droppedBeside) {
    return new JobQueue(metadata)
        .agingOf(job)
        .filter(
            aging ->
                outdatesCount(
                    aging,
                    LongMath.saturatedAdd(
                        VanishedLinks.countAfter(metadata, job.scope()), droppedBeside)))
        .isPresent();
  }

  /** They may be the very links that put a sender over its quota. */
  private static boolean outdatesCount(Policy.Aging aging, long dropped) {
    long leastQuota = aging.maxLinksByToken().values().stream().reduce(aging.maxLinks(), Math::min);
    return dropped > leastQuota / NEGLIGIBLE;
  }

  private static void cancelCuts(NextControllerState pendingState, String name) {
    pendingState.metadata().jobs().cutsOfPolicy(name).stream()
        .filter(cut -> !cut.hasEnded())
        .forEach(cut -> JobScheduler.end(pendingState, cut, new JobRecord.Cancelled()));
  }
}
