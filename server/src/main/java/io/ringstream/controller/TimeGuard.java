package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ConfirmTime;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.StoredHold;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Keeps clocks that are all wrong alike from deleting links, by comparing them with a client's. It
 * refuses a cut whose client has another time, and makes policies wait for an admin's clock.
 */
final class TimeGuard {
  private static final long RECORD_EVERY_MILLIS = 60_000;

  private final ClusterClock calendar;

  TimeGuard(ClusterClock calendar) {
    this.calendar = calendar;
  }

  /** Commits the time about once a minute, so that any later leader notices a gap. */
  void observe(NextControllerState pendingState) {
    long now = calendar.millis();
    TimeTrust trust = pendingState.timeTrust();
    if (calendar.isAgreed()
        && calendar.isCurrent()
        && Math.abs(now - trust.seenMillis()) >= RECORD_EVERY_MILLIS) {
      pendingState.trustTime(trust.at(now));
    }
  }

  /** Throws the refusal if that job is a cut by a time that is in doubt. */
  static void requireTrustedTime(NextControllerState pendingState, SubmitJob request) {
    JobSpec spec = request.spec();
    Collection<String> holds = request.holds().values();
    if (request.decision() != null
        && pendingState
            .timeTrust()
            .at(spec.atMillis())
            .stops(request.decision().policy().policy(), holds)) {
      throw Refusal.unavailable("The time has yet to be confirmed.");
    }
    Long sentMillis = request.author().sentMillis();
    if (sentMillis != null
        && spec.kind() == Job.Kind.CUT
        && (PredicateText.usesNow(spec.predicate())
            || holds.stream().anyMatch(PredicateText::usesNow))) {
      requireSameTime(spec.atMillis(), sentMillis);
    }
  }

  /**
   * Runs the decision that sets a policy. If its client has the cluster's time, that confirms it.
   */
  static void settingPolicy(
      NextControllerState pendingState, SetPolicy request, Runnable decision) {
    Long sentMillis = request.author().sentMillis();
    if (sentMillis != null
        && request.policy() instanceof Policy.Schedule schedule
        && PredicateText.usesNow(schedule.drop())) {
      requireSameTime(request.atMillis(), sentMillis);
    }
    decision.run();
    if (sentMillis != null && TimeTrust.agree(request.atMillis(), sentMillis)) {
      pendingState.trustTime(new TimeTrust(TimeTrust.Level.CONFIRMED, request.atMillis()));
    }
  }

  /** Confirms {@code clusterMillis}, or throws the refusal if the admin has another time. */
  static void confirm(NextControllerState pendingState, ConfirmTime request, long clusterMillis) {
    requireSameTime(clusterMillis, request.nowMillis());
    pendingState.trustTime(new TimeTrust(TimeTrust.Level.CONFIRMED, clusterMillis));
    pendingState.audit().record(request.by(), "clock.confirmed", "", spelled(clusterMillis));
  }

  /** The ids of the policies that order no cut until the time is confirmed. */
  List<String> waitingPolicies(ControllerState state) {
    TimeTrust trust =
        calendar.isAgreed() ? state.timeTrust().at(calendar.millis()) : state.timeTrust();
    boolean isInDispute = calendar.isSet() && !calendar.isAgreed();
    Collection<String> holds = StoredHold.predicates(state.metadata().holds()).values();
    return state.metadata().policies().entrySet().stream()
        .filter(policy -> isInDispute || trust.stops(policy.getValue().policy(), holds))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Adds the policies that wait to the status, each with a warning. */
  Status describe(Status status, ControllerState state) {
    List<String> waiting = waitingPolicies(state);
    return status
        .withMoreWaitingPolicies(waiting)
        .withMoreWarnings(waiting.stream().map(TimeGuard::warning).toList());
  }

  private static String warning(String policy) {
    return "The policy %s deletes nothing until an admin confirms the cluster's time. On a machine whose clock is right, run: ringstream clock confirm"
        .formatted(policy);
  }

  private static void requireSameTime(long clusterMillis, long clientMillis) {
    if (!TimeTrust.agree(clusterMillis, clientMillis)) {
      throw new Refusal(
          Code.CONFLICT,
          "This depends on the time, which is %s by the cluster's clocks and %s by the client's. Nothing was changed: set the wrong clocks right, and try again."
              .formatted(spelled(clusterMillis), spelled(clientMillis)));
    }
  }

  private static String spelled(long millis) {
    return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
