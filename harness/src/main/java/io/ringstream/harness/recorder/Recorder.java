package io.ringstream.harness.recorder;

import io.ringstream.api.Freshness;
import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.harness.history.History;
import io.ringstream.harness.history.History.Asking;
import io.ringstream.harness.history.History.Sending;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.history.Question;
import io.ringstream.harness.history.Question.Kind;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.ViewRule;
import io.ringstream.harness.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * One run of a workload against a cluster that is empty at first and has no other writer.
 *
 * <pre>
 * try (var recorder = new Recorder(cluster.client(), workload)) {
 *   recorder.hireAnalysts(10);
 *   recorder.sendUpTo(1.0, Pace.of(50_000));
 *   recorder.awaitSent(0.5);
 *   recorder.order(Instruction.cut("old", Rule.oldAndInnocent(7)));
 *   cluster.restart(1);
 *   Verdict verdict = Oracle.judge(workload, recorder.finish());
 * }
 * </pre>
 */
public final class Recorder implements AutoCloseable {
  /** Longer than any fault that a test holds, so that only a stuck cluster outlasts it. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final int AUDIT_ROUNDS = 10;
  private static final int AUDIT_PAGE = 10_000;
  private static final int AUDIT_PAGES = 100;

  /** The oracle needs about 60 bytes a link to judge questions about the links. */
  private static final long MAX_INVESTIGATED_LINKS = 10_000_000;

  private final Workload workload;
  private final List<Kind> kinds;
  private final boolean isTest;
  private final TimedSender wire;
  private final Sensors sensors;
  private final Analysts analysts;
  private final Operators operators;
  private final Watchers watchers;

  public Recorder(Client cluster, Workload workload) {
    this(cluster, workload, ClientBehavior.OF_TESTS);
  }

  public Recorder(Client cluster, Workload workload, ClientBehavior habits) {
    this.workload = workload;
    this.kinds = habits.kinds();
    this.isTest = habits.equals(ClientBehavior.OF_TESTS);
    this.wire =
        new TimedSender(
            cluster.nodes(),
            habits.timeout(),
            new NodeHealthTracker(cluster.nodes(), /* isSteered= */ habits.wary()));
    this.analysts = new Analysts(workload, wire);
    this.sensors = new Sensors(workload, habits, wire, analysts::probe);
    this.operators = new Operators(wire);
    this.watchers = new Watchers(wire);
    if (habits.wary()) {
      wire.nodeHealth().start();
    }
  }

  public Workload workload() {
    return workload;
  }

  /**
   * Each asks about five questions a second until the run ends, a quarter of them stale. In a test,
   * one more asks about the links.
   */
  public void hireAnalysts(int count) {
    for (int i = 0; i < count; i++) {
      analysts.hire(kinds, sensors::started);
    }
    analysts.hireInvestigator(sensors::started, this::investigates);
  }

  /** Returns once the view is accepted. Analysts ask it questions until the run ends. */
  public void view(ViewRule view) {
    wire.untilFinal(view.creation()).getLast().reply().as(View.class);
    analysts.hireFor(view, kinds, sensors::started, () -> true);
    analysts.hireFor(view, Kind.ABOUT_LINKS, sensors::started, this::investigates);
  }

  /** Asks fresh questions of every kind about a view. Throws if the cluster will not answer. */
  public void auditView(ViewRule view) {
    var random = new SplittableRandom(sensors.started());
    for (Kind kind : investigates() ? List.of(Kind.values()) : kinds) {
      demand(
          analysts.invent(kind, sensors.started(), Freshness.FRESH, random).about(view),
          AUDIT_ROUNDS);
    }
  }

  /** Returns once the watch is accepted. Its alerts are read until the run ends. */
  public void watch(String id, Watch.Definition watch) {
    watchers.set(id, watch);
  }

  /** Waits for the batches so far, starts on those up to that share of all, and returns. */
  public void sendUpTo(double share, Pace pace) {
    sensors.sendUpTo(batchesIn(share), pace);
  }

  /** Like {@link #sendUpTo} at the last pace, but does not wait for batches that are refused. */
  public void extendTo(double share) {
    sensors.extendTo(batchesIn(share));
  }

  /** Waits until that share of all the workload's batches has been acknowledged. */
  public void awaitSent(double share) {
    sensors.awaitEnded(batchesIn(share));
  }

  /** Leaves out the batches that are not yet due, and waits for the others. */
  public void stopSending() {
    sensors.stopEarly();
  }

  /** Returns once the order is accepted, and goes on watching it. */
  public Job job(Instruction instruction) {
    return operators.place(instruction);
  }

  /** No cut may be placed meanwhile, or the oracle cannot tell which came first. */
  public void setHold(String id, Rule keep) {
    operators.changeHold(id, keep);
  }

  public void liftHold(String id) {
    operators.changeHold(id, null);
  }

  /** The order as its watcher last saw it. */
  public Job lastSeen(Instruction instruction) {
    return operators.lastSeen(instruction);
  }

  public Job awaitEnd(Instruction instruction) {
    return operators.awaitEnd(instruction);
  }

  /** Has an operator give one order after another, with that pause between, until the run ends. */
  public void hireOperator(Routine routine, Duration pause) {
    operators.hire(routine, pause);
  }

  /** Lets the operator's present order end, and has no more given. */
  public void dismissOperator() {
    operators.dismiss();
  }

  /** Asks until some node gives a final reply. */
  public Reply ask(Question question) {
    return analysts.ask(question, 1).exchanges().getLast().reply();
  }

  /** Asks that node, once. */
  public Reply askAt(int node, Question question) {
    return analysts.askAt(node, question).reply();
  }

  /** From any node, asked once. Empty if that one says nothing, or is out of touch. */
  public Optional<Status> status() {
    return Client.statusIn(wire.once(Client.STATUS).reply());
  }

  /** How many of the standing connections of the present pace have had to be opened again. */
  public long connectionsLost() {
    return sensors.connectionsLost();
  }

  /** Each time that wary clients have set a node aside. */
  public List<Absence> absences() {
    return wire.nodeHealth().absences();
  }

  /** Puts every kind of question to that node, fresh and stale, and does not wait for replies. */
  public void interrogate(int node) {
    analysts.interrogate(node, kinds, sensors.started(), Freshness.FRESH);
    analysts.interrogate(node, kinds, sensors.started(), new Freshness(true, 0));
  }

  /**
   * Sends some old batches again, asks questions of every kind, and reads one group to its last
   * page. Throws if the cluster will not answer.
   */
  public void audit(Freshness freshness) {
    var random = new SplittableRandom(sensors.started());
    List<Sending> sent = sensors.sendings();
    for (int round = 0; round < AUDIT_ROUNDS; round++) {
      if (!sent.isEmpty()) {
        sensors.repeat(sent.get(random.nextInt(sent.size())));
      }
      for (Kind kind : kinds) {
        demand(analysts.invent(kind, sensors.started(), freshness, random), 1);
      }
    }
    if (kinds.contains(Kind.MEMBERS)) {
      int entity = workload.batch(Math.max(0, sensors.started() - 1)).src()[0];
      demand(new Question(Kind.MEMBERS, entity, entity, AUDIT_PAGE, freshness), AUDIT_PAGES);
    }
    for (int round = 0; round < AUDIT_ROUNDS / 2 && investigates(); round++) {
      for (Kind kind : Kind.ABOUT_LINKS) {
        demand(analysts.invent(kind, sensors.started(), freshness, random), AUDIT_ROUNDS);
      }
    }
    demand(Question.summary(freshness), 1);
    operators.revisitCuts();
  }

  /** Lets every batch and order end, audits the result, and ends the run. */
  public History finish() {
    sensors.awaitAll();
    operators.awaitAll();
    analysts.awaitProbes();
    audit(Freshness.FRESH);
    watchers.audit();
    return stop();
  }

  /** Ends the run as soon as every batch has ended, without asking for anything more. */
  public History stop() {
    sensors.awaitAll();
    close();
    return new History(
        sensors.sendings(),
        analysts.askings(),
        operators.orderings(),
        analysts.probes(),
        operators.holdChanges(),
        watchers.history());
  }

  @Override
  public void close() {
    sensors.close();
    operators.close();
    watchers.close();
    analysts.close();
    wire.nodeHealth().close();
    wire.nodes().forEach(node -> node.hangUp());
  }

  private void demand(Question question, int maxPages) {
    Asking asking = analysts.ask(question, maxPages);
    if (asking.exchanges().getLast().reply().invitesRetry()) {
      throw new IllegalStateException(
          "No answer to " + question.request(workload) + ": " + asking.exchanges().getLast());
    }
  }

  private boolean investigates() {
    return isTest && (long) sensors.started() * workload.linksPerBatch() <= MAX_INVESTIGATED_LINKS;
  }

  private int batchesIn(double share) {
    return (int) Math.round(share * workload.batches());
  }
}
