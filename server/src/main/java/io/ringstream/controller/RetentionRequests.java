package io.ringstream.controller;

import io.ringstream.api.Refusal;
import io.ringstream.controller.job.HoldUpdater;
import io.ringstream.controller.job.PolicyUpdater;
import io.ringstream.controller.protocol.ControllerMessages.HoldList;
import io.ringstream.controller.protocol.ControllerMessages.LiftHold;
import io.ringstream.controller.protocol.ControllerMessages.ListHolds;
import io.ringstream.controller.protocol.ControllerMessages.ListPolicies;
import io.ringstream.controller.protocol.ControllerMessages.Policies;
import io.ringstream.controller.protocol.ControllerMessages.RemovePolicy;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.rename.HoldGuard;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.service.Author;
import io.ringstream.service.Precondition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** The requests about holds and policies. */
final class RetentionRequests {
  private RetentionRequests() {}

  static void serve(LeaderEndpoint endpoint) {
    endpoint.serve(ListHolds.class, (active, _) -> holds(active, ActiveController.READER, _ -> {}));
    endpoint.serve(SetHold.class, RetentionRequests::setHold);
    endpoint.serve(
        LiftHold.class,
        (active, lift) -> holds(active, lift.author(), next -> HoldUpdater.lift(next, lift)));
    endpoint.serve(
        ListPolicies.class, (active, _) -> policies(active, ActiveController.READER, _ -> {}));
    endpoint.serve(SetPolicy.class, RetentionRequests::setPolicy);
    endpoint.serve(RemovePolicy.class, RetentionRequests::removePolicy);
  }

  private static CompletableFuture<HoldList> setHold(ActiveController active, SetHold set) {
    HoldGuard guard = active.watches().renamings().holds();
    Consumer<NextControllerState> change =
        next -> {
          guard.requireNewNames(next, set);
          HoldUpdater.set(next, set);
        };
    return guard
        .prepare(active.rounds().state().metadata(), set)
        .thenCompose(_ -> holds(active, set.author(), change));
  }

  private static CompletableFuture<Policies> setPolicy(ActiveController active, SetPolicy set) {
    HoldGuard guard = active.watches().renamings().holds();
    Consumer<NextControllerState> change =
        next -> {
          guard.requireNewNames(next, set);
          TimeGuard.settingPolicy(next, set, () -> PolicyUpdater.set(next, set));
        };
    return guard
        .prepare(active.rounds().state().metadata(), set)
        .thenCompose(_ -> policies(active, set.author(), change));
  }

  /** Removing an unknown policy is accepted, so that it overtakes a setting that is on its way. */
  private static CompletableFuture<Policies> removePolicy(
      ActiveController active, RemovePolicy ask) {
    var wasUnknown = new AtomicBoolean();
    return policies(active, ask.author(), next -> wasUnknown.set(!remove(next, ask)))
        .thenApply(
            left -> {
              if (wasUnknown.get()) {
                throw Refusal.notFound("policy " + ask.id());
              }
              return left;
            });
  }

  /** Whether the policy was removed, by this try of the request or by an earlier one. */
  private static boolean remove(NextControllerState next, RemovePolicy ask) {
    boolean isRemoved = PolicyUpdater.remove(next, ask.id());
    Precondition stated = ask.author().precondition();
    if (stated == null) {
      return isRemoved;
    }
    String removal = "removal of the policy " + ask.id();
    if (isRemoved) {
      next.revisions().accept(removal, stated.changeId());
    }
    return next.revisions().isLatest(removal, stated.changeId());
  }

  private static CompletableFuture<HoldList> holds(
      ActiveController active, Author author, Consumer<NextControllerState> change) {
    return active.decide(
        author, change, state -> new HoldList(state.metadata().retention().holds()));
  }

  private static CompletableFuture<Policies> policies(
      ActiveController active, Author author, Consumer<NextControllerState> change) {
    return active.decide(
        author, change, state -> new Policies(state.metadata().retention().policies()));
  }
}
