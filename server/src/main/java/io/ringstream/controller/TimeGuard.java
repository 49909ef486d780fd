package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import io.ringstream.api.Status;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.job.JobScheduler;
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
 * refuses a cut whose client has another time, or states none after a gap, and makes policies wait
 * for an admin's clock.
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
      pendingState.trustTime(advance(trust, now));
    }
  }

  /** After an upgrade the controller has no earlier time, but this node may have one. */
  private TimeTrust advance(TimeTrust trust, long nowMillis) {
    return (trust.seenMillis() == 0 ? trust.at(calendar.lastRunMillis()) : trust).at(nowMillis);
  }

  /** Throws the refusal if that job is a cut by a time that is in doubt. */
  void requireTrustedTime(NextControllerState pendingState, SubmitJob request) {
    JobSpec spec = request.spec();
    Collection<String> holds = request.holds().values();
    if (request.decision() != null
        && pendingState
            .timeTrust()
            .at(spec.atMillis())
            .stops(request.decision().policy().policy(), holds)) {
      throw Refusal.unavailable("The time has yet to be confirmed.");
    }
    boolean usesNow =
        PredicateText.usesNow(spec.predicate()) || holds.stream().anyMatch(PredicateText::usesNow);
    if (spec.kind() != Job.Kind.CUT || !usesNow) {
      return;
    }
    Long sentMillis = request.author().sentMillis();
    TimeTrust trust = advance(pendingState.timeTrust(), spec.atMillis());
    if (sentMillis != null) {
      requireSameTime(spec.atMillis(), sentMillis);
    } else if (trust.level() == TimeTrust.Level.INTERRUPTED && isNew(pendingState, request)) {
      throw new Refusal(
          Code.CONFLICT,
          "This cut or a hold uses now, and nobody has confirmed the cluster's time, %s, since a long stop or a jump of its clocks. Nothing was changed. Send your own time in the header Ringstream-Sent, in milliseconds since 1970, or run this on a machine whose clock is right: ringstream clock confirm"
              .formatted(spelled(spec.atMillis())));
    }
  }

  /** A repeated order keeps the {@code now} of the first. */
  private static boolean isNew(NextControllerState pendingState, SubmitJob request) {
    JobSpec spec = request.spec();
    return JobScheduler.find(pendingState.metadata(), spec.kind(), spec.id(), request.earlier())
        .isEmpty();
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
        .filter(policy -> !(policy.getValue().policy() instanceof Policy.Backup))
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
