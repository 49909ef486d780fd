package io.ringstream.controller.job;

import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredRestore;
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
        && metadata.jobs().all().stream()
            .anyMatch(
                cut ->
                    cut.state() instanceof JobRecord.Done done
                        && done.watermark() > decision.watermark()
                        && outdatesCount(aging, done.dropped()))) {
      throw Refusal.unavailable("Another cut has dropped links that it had counted.");
    }
  }

  /** Another cut has dropped that many links, so aging may have to count again. */
  static void cancelAging(NextControllerState pendingState, long dropped) {
    pendingState
        .metadata()
        .retention()
        .policies()
        .forEach(
            (name, stored) -> {
              if (stored.policy() instanceof Policy.Aging aging && outdatesCount(aging, dropped)) {
                cancelCuts(pendingState, name);
              }
            });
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
