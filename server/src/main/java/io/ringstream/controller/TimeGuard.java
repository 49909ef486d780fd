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
import io.ringstream.metadata.ClockJump;
import io.ringstream.metadata.ClockJumps;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobSpec;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * Keeps clocks that are all wrong alike from deleting anything. Whatever deletes or leaves out by
 * age asks {@link #present} how far it may trust the time. Only a client's clock can end a doubt,
 * and a step that may not have been time passing is recorded, so that it never counts as age.
 */
final class TimeGuard {
  private static final long RECORD_EVERY_MILLIS = 60_000;
  private static final String ADVICE =
      "On a machine whose clock is right, run: ringstream clock confirm";

  private final ClusterClock calendar;

  TimeGuard(ClusterClock calendar) {
    this.calendar = calendar;
  }

  /** Commits the time about once a minute, so that any later leader notices a gap. */
  void observe(NextControllerState pendingState) {
    long now = calendar.millis();
    TimeTrust trust = pendingState.timeTrust();
    boolean isDue = Math.abs(now - trust.datedMillis()) >= RECORD_EVERY_MILLIS;
    if (calendar.isSettled()) {
      if (isDue || trust.disputedMillis() != 0) {
        moveTo(pendingState, lastSeen(trust), present(trust), false);
      }
    } else if (isDue && calendar.isCurrent()) {
      moveTo(pendingState, lastSeen(trust), trust.withDisputed(now), calendar.hasJumped());
    }
  }

  /** What is known about the time at this moment, given what the controller has recorded. */
  TimeTrust present(TimeTrust recorded) {
    long now = calendar.millis();
    return calendar.isSettled()
        ? lastSeen(recorded).at(now)
        : lastSeen(recorded).interruptedAt(now);
  }

  /** How far the time is ahead of the last one that is not in doubt. */
  long doubtfulMillis(ControllerState state) {
    return present(state.timeTrust()).doubtfulMillis();
  }

  /** Returns the time. It throws the refusal if that is in doubt, or far from {@code nowMillis}. */
  long requireSure(NextControllerState pendingState, long nowMillis) {
    calendar.requireAgreed(nowMillis);
    // Version 0.3.0 recorded no start of a doubt, and has moved the views to that time already.
    if (present(pendingState.timeTrust()).doubtfulMillis() > 0) {
      throw new Refusal(
          Code.CONFLICT,
          "Nobody has confirmed the cluster's time since a long stop or a jump of its clocks. "
              + ADVICE);
    }
    return calendar.millis();
  }

  private static void moveTo(
      NextControllerState pendingState, TimeTrust before, TimeTrust next, boolean wasSeenToJump) {
    ClusterMetadata metadata = pendingState.metadata();
    List<ClockJump> jumps = jumpsAt(metadata, before, next.datedMillis(), wasSeenToJump);
    if (!jumps.equals(metadata.clockJumps())) {
      pendingState.revise(metadata.withClockJumps(jumps));
    }
    pendingState.trustTime(next);
  }

  /** A gap was time passing only if it began at a confirmed time, and no node saw a jump. */
  private static List<ClockJump> jumpsAt(
      ClusterMetadata metadata, TimeTrust before, long nowMillis, boolean wasSeenToJump) {
    var jumps = new ClockJumps(metadata.clockJumps());
    long fromMillis = before.datedMillis();
    if (fromMillis == 0 || TimeTrust.agree(fromMillis, nowMillis)) {
      return jumps.all();
    }
    if (nowMillis < fromMillis) {
      return jumps.putBackTo(nowMillis).all().stream()
          .filter(jump -> jump.aheadMillis() > TimeTrust.TOLERANCE.toMillis())
          .toList();
    }
    var jump =
        new ClockJump(
            fromMillis + TimeTrust.TOLERANCE.toMillis(), nowMillis, nowMillis - fromMillis);
    return wasSeenToJump
            || jump.aheadMillis() > TimeTrust.LONGEST_STOP.toMillis()
            || before.disputedMillis() != 0
            || before.level() != TimeTrust.Level.CONFIRMED
        ? jumps.with(jump).all()
        : jumps.all();
  }

  /** After an upgrade the controller has no earlier time, but this node may have one. */
  private TimeTrust lastSeen(TimeTrust trust) {
    return trust.seenMillis() == 0
        ? trust.at(calendar.lastRunMillis()).withDisputed(trust.disputedMillis())
        : trust;
  }

  /** Throws the refusal if that job is a cut by a time that is in doubt. */
  void requireTrustedTime(NextControllerState pendingState, SubmitJob request) {
    JobSpec spec = request.spec();
    TimeTrust before = lastSeen(pendingState.timeTrust());
    TimeTrust trust = before.at(spec.atMillis());
    if (request.decision() != null
        && trust.stops(request.decision().policy().policy(), pendingState.metadata())) {
      throw Refusal.unavailable("The time has yet to be confirmed.");
    }
    boolean usesNow =
        spec.kind() == Job.Kind.CUT
            && (PredicateText.usesNow(spec.predicate())
                || request.holds().values().stream().anyMatch(PredicateText::usesNow));
    if (usesNow) {
      requireVouchedFor(pendingState, request, trust);
    }
    if ((usesNow || request.decision() != null)
        && JobScheduler.isNew(pendingState.metadata(), request)
        && !request
            .clockJumps()
            .equals(jumpsAt(pendingState.metadata(), before, spec.atMillis(), false))) {
      throw Refusal.unavailable("The cluster's time has just jumped. Send the cut again.");
    }
  }

  private static void requireVouchedFor(
      NextControllerState pendingState, SubmitJob request, TimeTrust trust) {
    JobSpec spec = request.spec();
    Long sentMillis = request.author().sentMillis();
    if (sentMillis != null) {
      requireSameTime(spec.atMillis(), sentMillis);
    } else if (!trust.isChecked() && JobScheduler.isNew(pendingState.metadata(), request)) {
      throw new Refusal(
          Code.CONFLICT,
          "This cut or a hold uses now, and nobody has confirmed the cluster's time, %s, since its first start, a long stop, an upgrade or a jump of its clocks. Nothing was changed. Send your own time in the header Ringstream-Sent, in milliseconds since 1970, or run this on a machine whose clock is right: ringstream clock confirm"
              .formatted(spelled(spec.atMillis())));
    }
  }

  /**
   * Runs the decision that sets a policy. If its client has the cluster's time, that confirms it.
   */
  static void settingPolicy(
      NextControllerState pendingState, SetPolicy request, Runnable decision) {
    Long sentMillis = request.author().sentMillis();
    if (sentMillis != null && deletesLinksByAge(request.policy())) {
      requireSameTime(request.atMillis(), sentMillis);
    }
    decision.run();
    TimeTrust before = pendingState.timeTrust();
    // A request that was held on its way vouches for a time that is over.
    boolean isLate = before.seenMillis() - request.atMillis() > TimeTrust.TOLERANCE.toMillis();
    if (sentMillis != null && TimeTrust.agree(request.atMillis(), sentMillis) && !isLate) {
      moveTo(
          pendingState,
          before,
          new TimeTrust(TimeTrust.Level.CONFIRMED, request.atMillis()),
          false);
    }
  }

  private static boolean deletesLinksByAge(Policy policy) {
    return policy instanceof Policy.Aging
        || (policy instanceof Policy.Schedule schedule && PredicateText.usesNow(schedule.drop()));
  }

  /** Confirms {@code clusterMillis}, or throws the refusal if the admin has another time. */
  void confirm(
      NextControllerState pendingState,
      ConfirmTime request,
      long clusterMillis,
      boolean wasSeenToJump) {
    requireSameTime(clusterMillis, request.nowMillis());
    moveTo(
        pendingState,
        lastSeen(pendingState.timeTrust()),
        new TimeTrust(TimeTrust.Level.CONFIRMED, clusterMillis),
        wasSeenToJump);
    pendingState.audit().record(request.by(), "clock.confirmed", "", spelled(clusterMillis));
  }

  /** The ids of the policies that delete nothing until the time is confirmed. */
  List<String> waitingPolicies(ControllerState state) {
    TimeTrust trust = calendar.isSet() ? present(state.timeTrust()) : state.timeTrust();
    boolean isInDispute = calendar.isSet() && !calendar.isAgreed();

    return state.metadata().retention().policies().entrySet().stream()
        .filter(policy -> isInDispute || trust.stops(policy.getValue().policy(), state.metadata()))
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
    return "The policy %s deletes nothing until an admin confirms the cluster's time. %s"
        .formatted(policy, ADVICE);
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
