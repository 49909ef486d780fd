package io.ringstream.control;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.api.Roll;
import io.ringstream.api.Status;
import io.ringstream.config.NodeConfig;
import io.ringstream.config.Security;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.control.ControlMessages.AskStatus;
import io.ringstream.control.ControlMessages.AuditPage;
import io.ringstream.control.ControlMessages.Broken;
import io.ringstream.control.ControlMessages.Covered;
import io.ringstream.control.ControlMessages.Extend;
import io.ringstream.control.ControlMessages.Find;
import io.ringstream.control.ControlMessages.Heartbeat;
import io.ringstream.control.ControlMessages.HistoryPage;
import io.ringstream.control.ControlMessages.HoldList;
import io.ringstream.control.ControlMessages.Horizon;
import io.ringstream.control.ControlMessages.Lost;
import io.ringstream.control.ControlMessages.News;
import io.ringstream.control.ControlMessages.Orders;
import io.ringstream.control.ControlMessages.Place;
import io.ringstream.control.ControlMessages.Policies;
import io.ringstream.control.ControlMessages.Poll;
import io.ringstream.control.ControlMessages.Present;
import io.ringstream.control.ControlMessages.PullHistory;
import io.ringstream.control.ControlMessages.Reached;
import io.ringstream.control.ControlMessages.ReadAudit;
import io.ringstream.control.ControlMessages.RecordAudit;
import io.ringstream.control.ControlMessages.Role;
import io.ringstream.control.ControlMessages.Withdraw;
import io.ringstream.net.Endpoint;
import io.ringstream.net.Loop;
import io.ringstream.net.Request.Done;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Generation;
import io.ringstream.plan.History;
import io.ringstream.plan.Keyring;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Revision;
import io.ringstream.watch.WatchEnvironment;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Control's leader, for as long as it leads without a break. It puts each request to a round. */
final class Reign implements Rounds.Listener {
  private static final long HOLD_MILLIS = 250;
  private static final long TEND_EVERY_MILLIS = 80;
  private static final long MAX_CREDIT_LINKS = 500_000;

  private final int self;
  private final Loop loop;
  private final Security security;
  private final InstantSource calendar;
  private final Rounds rounds;
  private final Roster roster;
  private final FailureDetector detector;
  private final RingWatch watch;
  private final Throttle throttle;
  private final RingSteward ring;
  private final ForestRebuilder rebuilder;
  private final CopySteward copies;
  private final OrderSteward orders;
  private final OrderLogger orderLogger;
  private final MemberSteward members;
  private final HistoryRetention retention;
  private final WatchCoordinator watches;
  private final SlowNodes slowNodes;
  private final ShardRecovery recovery;
  private final List<ShardProgress> reported;
  private final Set<Held<?>> held = new LinkedHashSet<>();
  private Set<Integer> ready = Set.of();
  private long nextTendMillis = Long.MIN_VALUE;

  /** A reply that waits for something new to say. */
  private record Held<R>(
      Predicate<ControlState> isDue, Function<ControlState, R> answer, CompletableFuture<R> reply) {
    void send(ControlState state) {
      reply.complete(answer.apply(state));
    }
  }

  Reign(
      Endpoint endpoint,
      ReplicatedLog<Boolean> log,
      ControlMachine machine,
      NodeConfig config,
      long startedMillis,
      InstantSource calendar,
      WatchEnvironment watchEnvironment) {
    this.security = config.security();
    this.calendar = calendar;
    int shards = requireNonNull(machine.state()).plan().shards().size();
    this.self = endpoint.self();
    this.loop = endpoint.loop();
    this.throttle = new Throttle(shards);
    this.roster = new Roster(loop::nowMillis, startedMillis);
    this.watch = new RingWatch(loop::nowMillis);
    var directory = new DirectoryReconciler(roster, config.replaceAfter());
    this.ring = new RingSteward(roster, watch, directory);
    this.rebuilder =
        new ForestRebuilder(roster, watch, directory, loop::nowMillis, config.replaceAfter());
    this.copies = new CopySteward(roster, config.replaceAfter());
    this.orders = new OrderSteward(roster, watch, loop::nowMillis);
    this.orderLogger = new OrderLogger(requireNonNull(machine.state()).plan());
    this.retention = new HistoryRetention(roster::isUp);
    this.members = new MemberSteward(roster);
    this.slowNodes = new SlowNodes(roster, loop::nowMillis);
    this.recovery = new ShardRecovery(roster);
    this.reported = new ArrayList<>(Collections.nCopies(shards, ShardProgress.NONE));
    this.rounds = new Rounds(log, machine, loop, Pace.controlMillis(shards), this);
    this.detector = new FailureDetector(endpoint, roster, () -> rounds.state().plan().memberIds());
    this.watches = new WatchCoordinator(rounds, loop, calendar, watchEnvironment);
  }

  boolean hasEnded() {
    return rounds.hasEnded();
  }

  void end() {
    rounds.end();
    detector.stop();
  }

  WatchCoordinator watches() {
    return watches;
  }

  CompletableFuture<News> heartbeat(Heartbeat beat) {
    roster.announce(beat.node());
    if (rounds.state().plan().member(beat.node().id()).isPresent()) {
      roster.heard(beat.node().id(), beat.vitals());
    }
    Predicate<ControlState> isNewer = state -> state.plan().version() > beat.vitals().planVersion();
    return hold(
        isNewer,
        state ->
            new News(
                isNewer.test(state)
                    ? Revision.instalment(state.plan(), beat.settledOrders())
                    : null,
                ready));
  }

  CompletableFuture<Covered> reached(Reached report) {
    int shard = report.shard();
    roster.noteShort(shard, report.end() < rounds.state().ledger().positions()[shard]);
    reported.set(shard, reported.get(shard).with(report));
    throttle.waiting(shard, report.waitingLinks());
    return rounds.afterNextRound(
        state -> {
          if (report.entry().epoch() != state.plan().placement(shard).epoch().number()) {
            // The stamps may be those of other links, at the positions of this leader's.
            throw Refusal.unavailable("the shard has gone on in a new epoch");
          }
          boolean diskFull =
              state.plan().placement(shard).target().stream()
                  .anyMatch(
                      node ->
                          roster.vitals(node).filter(vitals -> vitals.disk().full()).isPresent());
          long credit = Math.min(MAX_CREDIT_LINKS, throttle.creditOf(shard));
          return new Covered(
              state.ledger().positions()[shard],
              state.ledger().stamps().get(shard),
              credit,
              diskFull);
        });
  }

  CompletableFuture<Horizon> poll(Poll poll) {
    if (poll.progress() != null && rounds.state().plan().generation(poll.layout()).isPresent()) {
      watch.heard(poll.layout(), poll.progress(), poll.stoodAt());
    }
    Function<ControlState, Horizon> answer =
        state -> {
          Generation generation = state.plan().generation(poll.layout()).orElse(null);
          Role role =
              generation == null
                  ? Role.SUPERSEDED
                  : generation == state.plan().serving() ? Role.SERVING : Role.BUILDING;
          return new Horizon(
              state.ledger().watermark(),
              state.ledger().positions(),
              reported.stream().mapToInt(ShardProgress::leader).toArray(),
              state.plan().shards().stream().mapToInt(shard -> shard.epoch().number()).toArray(),
              role,
              generation == null ? 0 : generation.floor(),
              state.plan().version());
        };
    return poll.fresh()
        ? rounds.read(answer)
        : hold(state -> state.ledger().watermark() > poll.known(), answer);
  }

  CompletableFuture<Done> extend(Extend request) {
    return rounds.petition(
        draft -> ring.extend(draft, request.layout(), request.stage()), _ -> Done.DONE);
  }

  CompletableFuture<Done> broken(Broken report) {
    return rounds.petition(
        draft -> ring.broken(draft, report.layout(), report.suspect()), _ -> Done.DONE);
  }

  CompletableFuture<Done> lost(Lost report) {
    watch.stuck(report.layout());
    return completedFuture(Done.DONE);
  }

  CompletableFuture<Orders> place(Place request) {
    return rounds.petition(
        by(request.terms().by(), draft -> orders.place(draft, request)),
        state -> find(state, request.terms().kind(), request.terms().id(), request.earlier()));
  }

  CompletableFuture<Orders> withdraw(Withdraw request) {
    return rounds.petition(
        by(request.by(), draft -> orders.withdraw(draft, request)),
        state -> find(state, request.kind(), request.id(), request.earlier()));
  }

  CompletableFuture<Orders> find(Find request) {
    return rounds.read(state -> find(state, request.kind(), request.id(), request.earlier()));
  }

  CompletableFuture<Policies> policies(String author, Consumer<Draft> change) {
    return rounds.petition(by(author, change), state -> new Policies(state.plan().policies()));
  }

  CompletableFuture<HoldList> holds(String author, Consumer<Draft> change) {
    return rounds.petition(by(author, change), state -> new HoldList(state.plan().holds()));
  }

  CompletableFuture<Roll> changeMembers(String author, BiConsumer<MemberSteward, Draft> change) {
    return rounds.petition(
        by(author, draft -> change.accept(members, draft)), state -> members.roll(state.plan()));
  }

  CompletableFuture<Keyring> tokens(String author, Consumer<Draft> change) {
    return rounds.petition(by(author, change), state -> state.plan().keyring());
  }

  CompletableFuture<AuditPage> audit(ReadAudit request) {
    return rounds.read(
        state ->
            new AuditPage(
                Audit.page(state.audit(), request.after(), request.limit()),
                state.auditArchived()));
  }

  CompletableFuture<Done> record(RecordAudit event) {
    return rounds.petition(by(event.by(), draft -> draft.audit().record(event)), _ -> Done.DONE);
  }

  HistoryPage history(PullHistory request) {
    return retention.pull(rounds.state(), request);
  }

  CompletableFuture<Present> read() {
    return rounds.read(
        state ->
            new Present(
                state.ledger().watermark(), state.ledger().positions(), state.plan().version()));
  }

  CompletableFuture<Status> status(AskStatus asker) {
    return rounds.read(
        state ->
            new Overview(state, roster, watch, throttle, security)
                .describe(self, asker, watches.warnings()));
  }

  @Override
  public void beforePetitions(Draft draft) {
    draft.audit().date(calendar.instant());
    if (draft.plan().upgradedMillis() == 0) {
      draft.revise(draft.plan().withUpgradedMillis(Math.max(1, calendar.millis())));
    }
    if (!watches.holdsWatermark()) {
      draft.advance(reported);
    }
  }

  @Override
  public void afterPetitions(Draft draft) {
    if (loop.nowMillis() >= nextTendMillis) {
      nextTendMillis = loop.nowMillis() + TEND_EVERY_MILLIS;
      orders.tend(draft, scope -> watches.maySwitch(draft, scope));
      slowNodes.tend(draft);
      retention.tend(draft, orders.purgedEverywhere());
      rebuilder.reconcile(draft);
      ring.tend(draft);
      copies.tend(draft);
      recovery.reconcile(draft);
      ready =
          draft.plan().memberIds().stream()
              .filter(roster::isReady)
              .collect(Collectors.toUnmodifiableSet());
    }
  }

  @Override
  public void committed(ControlState state) {
    roster.committed(state.plan());
    orderLogger.committed(state.plan());
    watch.committed(state);
    watches.committed();
    Generation serving = state.plan().serving();
    watch
        .progress(serving)
        .filter(_ -> !rebuilder.isLost(serving))
        .ifPresentOrElse(
            progress ->
                throttle.ringMoves(progress.fed(), state.ledger().saved(), loop.nowMillis()),
            throttle::ringStands);
    List<Held<?>> due = held.stream().filter(reply -> reply.isDue().test(state)).toList();
    due.forEach(this::release);
  }

  private static Consumer<Draft> by(String author, Consumer<Draft> decision) {
    return draft -> draft.audit().attribute(author, () -> decision.accept(draft));
  }

  private Orders find(
      ControlState state, Order.Kind kind, @Nullable String id, History.Lookup earlier) {
    Plan plan = state.plan();
    List<Directive> found =
        id == null
            ? orders.newest(plan, kind)
            : List.of(
                OrderSteward.find(plan, kind, id, earlier)
                    .orElseThrow(() -> OrderSteward.unknown(kind, id)));
    Generation building = plan.building();
    if (building == null || plan.isReplacingForest()) {
      return new Orders(found, plan.retiredOrders(), 0, null);
    }
    long saved = state.ledger().saved();
    long fed = watch.progress(building).orElse(state.checkpoint(building)).fed();
    return new Orders(
        found,
        plan.retiredOrders(),
        Math.min(1, fed / (double) Math.max(1, saved)),
        watch.secondsLeft(building, saved));
  }

  private <R> CompletableFuture<R> hold(
      Predicate<ControlState> isDue, Function<ControlState, R> answer) {
    var waiting = new Held<>(isDue, answer, new CompletableFuture<>());
    if (isDue.test(rounds.state())) {
      waiting.send(rounds.state());
    } else {
      held.add(waiting);
      loop.after(HOLD_MILLIS, () -> release(waiting));
    }
    return waiting.reply();
  }

  private void release(Held<?> waiting) {
    if (held.remove(waiting)) {
      waiting.send(rounds.state());
    }
  }
}
