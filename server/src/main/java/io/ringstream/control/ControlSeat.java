package io.ringstream.control;

import io.ringstream.config.Member;
import io.ringstream.config.NodeConfig;
import io.ringstream.consensus.Epoch;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.consensus.Seat;
import io.ringstream.control.ControlMessages.Admit;
import io.ringstream.control.ControlMessages.AskPlan;
import io.ringstream.control.ControlMessages.AskRoll;
import io.ringstream.control.ControlMessages.AskStatus;
import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.control.ControlMessages.Drain;
import io.ringstream.control.ControlMessages.Extend;
import io.ringstream.control.ControlMessages.Find;
import io.ringstream.control.ControlMessages.Hearsay;
import io.ringstream.control.ControlMessages.Heartbeat;
import io.ringstream.control.ControlMessages.LiftHold;
import io.ringstream.control.ControlMessages.LimitToken;
import io.ringstream.control.ControlMessages.ListHolds;
import io.ringstream.control.ControlMessages.ListPolicies;
import io.ringstream.control.ControlMessages.ListTokens;
import io.ringstream.control.ControlMessages.Lost;
import io.ringstream.control.ControlMessages.OfferToken;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.Poll;
import io.ringstream.control.ControlMessages.PullHistory;
import io.ringstream.control.ControlMessages.Reached;
import io.ringstream.control.ControlMessages.Read;
import io.ringstream.control.ControlMessages.ReadAudit;
import io.ringstream.control.ControlMessages.RecordAudit;
import io.ringstream.control.ControlMessages.Remove;
import io.ringstream.control.ControlMessages.RemovePolicy;
import io.ringstream.control.ControlMessages.RevokeToken;
import io.ringstream.control.ControlMessages.SetHold;
import io.ringstream.control.ControlMessages.SetPolicy;
import io.ringstream.control.ControlMessages.SetToken;
import io.ringstream.control.ControlMessages.Withdraw;
import io.ringstream.control.FailureDetector.AskIncarnation;
import io.ringstream.control.FailureDetector.Incarnation;
import io.ringstream.forest.Label;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Futures;
import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.net.Wire;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Placement;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Revision;
import io.ringstream.watch.WatchEnvironment;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's place in the control group, if it has one: it keeps the log, and reigns when elected.
 */
public final class ControlSeat {
  private static final Logger LOG = LoggerFactory.getLogger(ControlSeat.class);
  private static final long SNAPSHOT_BYTES = 4 << 20;
  private static final long CHECK_EVERY_MILLIS = 200;

  private final NodeConfig config;
  private final long startedMillis;
  private final Endpoint endpoint;
  private final Briefing briefing;
  private final ControlClient client;
  private final InstantSource calendar;
  private final Supplier<Label> newKey;
  private final WatchEnvironment watches;
  private final Seat<Boolean, ControlMachine> seat;
  private @Nullable Reign reign;
  private volatile Supplier<List<String>> policyWarnings = List::of;
  private boolean mayFound;
  private boolean asking;
  private boolean warnedOfDiscord;

  public ControlSeat(
      NodeConfig config,
      long incarnation,
      Endpoint endpoint,
      Loop upkeep,
      ReplicatedLog.Factory logs,
      Briefing briefing,
      ControlClient client,
      InstantSource calendar,
      Supplier<Label> newKey,
      WatchEnvironment watches) {
    this.calendar = calendar;
    this.config = config;
    this.startedMillis = endpoint.loop().nowMillis();
    this.endpoint = endpoint;
    this.briefing = briefing;
    this.client = client;
    this.newKey = newKey;
    this.watches = watches;
    this.seat =
        new Seat<>(
            Plan.CONTROL_GROUP,
            config.data().resolve("control"),
            SNAPSHOT_BYTES,
            logs,
            upkeep,
            ControlMachine::new);
    endpoint
        .peers()
        .serve(
            AskIncarnation.class,
            _ -> CompletableFuture.completedFuture(new Incarnation(incarnation)));
    endpoint.answer(AskPlan.class, this::hearsay);
    endpoint.serve(Heartbeat.class, request -> reign().heartbeat(request));
    endpoint.serve(Reached.class, request -> reign().reached(request));
    endpoint.serve(Poll.class, request -> reign().poll(request));
    endpoint.serve(Extend.class, request -> reign().extend(request));
    endpoint.serve(Broken.class, request -> reign().broken(request));
    endpoint.serve(Lost.class, request -> reign().lost(request));
    endpoint.serve(Place.class, request -> reign().place(request));
    endpoint.serve(Withdraw.class, request -> reign().withdraw(request));
    endpoint.serve(Find.class, request -> reign().find(request));
    endpoint.serve(
        SetPolicy.class,
        request -> reign().policies(request.by(), draft -> OrderSteward.setPolicy(draft, request)));
    endpoint.serve(
        RemovePolicy.class,
        request ->
            reign()
                .policies(request.by(), draft -> OrderSteward.removePolicy(draft, request.id())));
    endpoint.serve(
        SetHold.class, set -> reign().holds(set.by(), draft -> HoldChanges.set(draft, set)));
    endpoint.serve(
        LiftHold.class,
        lift -> reign().holds(lift.by(), draft -> HoldChanges.lift(draft, lift.id())));
    endpoint.serve(ListHolds.class, _ -> reign().holds(Audit.CLUSTER, _ -> {}));
    endpoint.serve(ListPolicies.class, _ -> reign().policies("", _ -> {}));
    endpoint.serve(
        Admit.class,
        ask -> reign().changeMembers(ask.by(), (all, draft) -> all.admit(draft, ask.node())));
    endpoint.serve(
        Drain.class,
        ask -> reign().changeMembers(ask.by(), (all, draft) -> all.drain(draft, ask.node())));
    endpoint.serve(
        Remove.class,
        ask -> reign().changeMembers(ask.by(), (all, draft) -> all.remove(draft, ask.node())));
    endpoint.serve(AskRoll.class, _ -> reign().changeMembers(Audit.CLUSTER, (_, _) -> {}));
    endpoint.serve(
        SetToken.class,
        set ->
            reign().tokens(set.token().createdBy(), draft -> TokenSteward.set(draft, set.token())));
    endpoint.serve(
        LimitToken.class,
        limit -> reign().tokens(limit.by(), draft -> TokenSteward.limit(draft, limit)));
    endpoint.serve(
        OfferToken.class,
        offer ->
            reign()
                .tokens(
                    offer.token().createdBy(), draft -> TokenSteward.offer(draft, offer.token())));
    endpoint.serve(
        RevokeToken.class,
        revoke -> reign().tokens(revoke.by(), draft -> TokenSteward.revoke(draft, revoke)));
    endpoint.serve(ListTokens.class, _ -> reign().tokens(Audit.CLUSTER, _ -> {}));
    WatchCoordinator.serve(endpoint, () -> reign().watches());
    endpoint.serve(RecordAudit.class, request -> reign().record(request));
    endpoint.answer(PullHistory.class, request -> reign().history(request));
    endpoint.serve(ReadAudit.class, request -> reign().audit(request));
    endpoint.serve(Read.class, _ -> reign().read());
    endpoint.serve(
        AskStatus.class,
        request ->
            reign()
                .status(request)
                .thenApply(status -> status.withMoreWarnings(policyWarnings.get())));
    endpoint.loop().every(CHECK_EVERY_MILLIS, this::check);
    endpoint.loop().afterEvery(config.scrubEvery().toMillis(), seat::scrub);
    endpoint.loop().afterEvery(config.scrubEvery().toMillis(), briefing::scrub);
  }

  /** Policies run beside control's leader, and its status repeats what they warn of. */
  public void reportPolicyWarnings(Supplier<List<String>> warnings) {
    policyWarnings = warnings;
  }

  public boolean reigns() {
    return reign != null && !reign.hasEnded();
  }

  public Optional<Vitals.Copy> vitals() {
    return seat.taken().map(taken -> Vitals.Copy.of(Plan.CONTROL_GROUP, taken.log(), true));
  }

  private void check() {
    Plan plan = briefing.latest();
    if (plan == null) {
      lookForCluster();
    } else if (plan.control().holders().contains(config.id())) {
      seat.take(plan.control().members(), Epoch.FIRST);
      seat.taken().ifPresent(taken -> taken.log().steer(plan.control().target(), false));
      if (plan.isSlow(config.id())) {
        seat.taken()
            .ifPresent(taken -> taken.log().handOver(briefing.fitToLead(Plan.CONTROL_GROUP)));
      }
    } else if (client.isConfirmed(plan)) {
      seat.leave();
    }
    succeed();
  }

  private Hearsay hearsay(AskPlan ask) {
    Plan plan = briefing.latest();
    return new Hearsay(
        plan != null && plan.version() > ask.knownVersion()
            ? Revision.instalment(plan, ask.settledOrders())
            : null,
        configured());
  }

  private Set<Integer> configured() {
    return config.members().stream().map(Member::id).collect(Collectors.toSet());
  }

  /**
   * A node that came to join has other members in its settings than the founders have in theirs.
   */
  private boolean areFounders(List<Hearsay> all) {
    boolean blank = all.stream().allMatch(its -> its.revision() == null);
    boolean agree = all.stream().allMatch(its -> its.configured().equals(configured()));
    if (blank && !agree && !warnedOfDiscord) {
      warnedOfDiscord = true;
      LOG.warn(
          "No member knows of a cluster, and their members settings differ: to found one, make them the same");
    }
    return blank && agree;
  }

  /** A node with an empty disk founds a cluster only if no member at all knows of one. */
  private void lookForCluster() {
    Placement founders = Plan.foundingPlacement(config.members(), 0);
    if (mayFound && founders.members().contains(config.id())) {
      seat.take(founders.members(), Epoch.FIRST);
    }
    if (asking || !founders.members().contains(config.id())) {
      return;
    }
    asking = true;
    List<CompletableFuture<Hearsay>> replies =
        config.members().stream()
            .map(
                member ->
                    endpoint.call(member.id(), new AskPlan(0, briefing.settledOrders()), 2_000))
            .toList();
    replies.forEach(
        reply ->
            endpoint
                .loop()
                .when(
                    reply,
                    news -> Optional.ofNullable(news.revision()).ifPresent(briefing::adopt),
                    _ -> {}));
    endpoint
        .loop()
        .when(
            Futures.all(replies),
            all -> {
              asking = false;
              mayFound = areFounders(all);
              seat.taken()
                  .filter(
                      taken ->
                          mayFound && taken.log().isLeader() && taken.machine().state() == null)
                  .ifPresent(taken -> found(taken.log()));
            },
            _ -> asking = false);
  }

  private void found(ReplicatedLog<Boolean> log) {
    Plan plan = Plan.founding(config.members(), newKey.get());

    log.append(
            Wire.encode(
                new ControlMachine.Round(
                    1,
                    Revision.of(plan, 0),
                    ControlState.Ledger.empty(plan.shards().size()),
                    List.of(),
                    List.of(),
                    0)))
        .thenAccept(
            counted -> {
              if (counted) {
                LOG.info(
                    "Founded the cluster {} with {} nodes",
                    config.cluster(),
                    plan.members().size());
              }
            });
  }

  /** Begins or ends the reign, as the log's leadership comes and goes. */
  private void succeed() {
    var leading =
        seat.taken().filter(taken -> taken.log().isLeader() && taken.machine().state() != null);
    if (reign != null && (leading.isEmpty() || reign.hasEnded())) {
      reign.end();
      reign = null;
    }
    if (reign == null && leading.isPresent()) {
      reign =
          new Reign(
              endpoint,
              leading.get().log(),
              leading.get().machine(),
              config,
              startedMillis,
              calendar,
              watches);
    }
  }

  private Reign reign() {
    succeed();
    if (reign == null) {
      int leader = seat.taken().map(taken -> taken.log().leader()).orElse(client.leader());
      throw PeerFailure.notLeader(leader == config.id() ? PeerFailure.NOBODY : leader);
    }
    return reign;
  }
}
