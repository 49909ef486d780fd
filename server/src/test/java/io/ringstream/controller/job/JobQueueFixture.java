package io.ringstream.controller.job;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.Job;
import io.ringstream.api.Status;
import io.ringstream.controller.protocol.ControllerMessages.CancelJob;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.metadata.JobAndAuditArchive.Lookup;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.service.Author;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A controller of two members, in which each step is one committed round. */
abstract class JobQueueFixture {
  static final Author ADMIN = Author.cluster("root");

  long nowMillis;
  final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  final HeadReportTracker ring = new HeadReportTracker(() -> nowMillis);
  final JobScheduler scheduler =
      new JobScheduler(liveness, ring, _ -> Optional.empty(), () -> nowMillis);
  private final ControllerStateMachine machine = new ControllerStateMachine();

  JobQueueFixture() {
    machine.apply(
        CborCodec.encode(
            ControllerStateMachine.Round.founding(
                TestMetadata.founding(2), TimeTrust.OF_NEW_CLUSTER)));
  }

  ControllerState state() {
    return requireNonNull(machine.state());
  }

  void commit(Consumer<NextControllerState> decision) {
    var next = new NextControllerState(state());
    decision.accept(next);
    machine.apply(CborCodec.encode(next.toRound()));
  }

  static Formula formula(String cel) {
    return PredicateCompiler.compile(cel, Instant.EPOCH);
  }

  static JobSpec spec(Job.Kind kind, String id, String cel, String tag, String by) {
    return new JobSpec(kind, id, cel, formula(cel), tag, by, 0);
  }

  static JobSpec cut(String id, String cel) {
    return spec(Job.Kind.CUT, id, cel, null, "root");
  }

  void place(JobSpec spec) {
    place(spec, null);
  }

  void place(JobSpec spec, PolicyDecision decision) {
    var request =
        new SubmitJob(spec, Map.of(), new Lookup(Integer.MAX_VALUE, null), ADMIN, decision);
    commit(next -> scheduler.place(next, request));
  }

  void withdraw(Job.Kind kind, String id, Author author) {
    commit(next -> scheduler.withdraw(next, new CancelJob(kind, id, author, 0, Lookup.NOTHING)));
  }

  void end(String id, JobRecord.State outcome) {
    commit(next -> JobScheduler.end(next, job(id), outcome));
  }

  /** Every cut is found to drop some link. */
  void reconcile() {
    commit(
        next -> {
          CutSearches.findALink(scheduler, next);
          scheduler.reconcile(next, NoWatches.GATE);
        });
  }

  JobRecord job(String id) {
    return state().metadata().jobs().all().reversed().stream()
        .filter(job -> job.spec().id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  void report(int node, int purgedThrough) {
    report(node, purgedThrough, new NodeReport.Disk(0.9, false));
  }

  /** Node 0 has a disk of 100 bytes, which is full when fewer than 5 are free. */
  void reportViews(long usedBytes, long viewBytes) {
    long free = 100 - usedBytes;
    report(
        0,
        0,
        new NodeReport.Disk(usedBytes / 100.0, free < 5, free, 5, free, 0, List.of(), viewBytes));
  }

  private void report(int node, int purgedThrough, NodeReport.Disk disk) {
    liveness.heard(
        node,
        new NodeReport(
            1,
            Long.MAX_VALUE,
            disk,
            4,
            purgedThrough,
            List.of(),
            List.of(),
            List.of(),
            Status.Delays.NONE));
  }
}
