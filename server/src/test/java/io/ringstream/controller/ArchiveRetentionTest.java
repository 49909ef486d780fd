package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.AuditEntry;
import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.job.JobScheduler;
import io.ringstream.controller.protocol.ControllerMessages.HistoryPage;
import io.ringstream.controller.protocol.ControllerMessages.PullHistory;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.TimeTrust;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.metadata.VanishedLinks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.service.Author;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller's state machine, and the histories of three nodes. */
class ArchiveRetentionTest {
  private final ControllerStateMachine machine = new ControllerStateMachine();
  private final ArchiveRetention retention = new ArchiveRetention(_ -> true);
  private final JobScheduler reconciler =
      new JobScheduler(
          new NodeLiveness(() -> 0),
          new HeadReportTracker(() -> 0),
          _ -> Optional.empty(),
          () -> 0);
  private final List<JobAndAuditArchive> histories = new ArrayList<>();

  @BeforeEach
  void found(@TempDir Path folder) {
    machine.apply(
        CborCodec.encode(
            ControllerStateMachine.Round.founding(
                TestMetadata.founding(3), TimeTrust.OF_NEW_CLUSTER)));
    IntStream.range(0, 3)
        .forEach(node -> histories.add(new JobAndAuditArchive(folder.resolve("n" + node))));
  }

  @Test
  void theMetadataStaysSmallAndTaggingsNeverRunOut() {
    for (int number = 1; number <= 700; number++) {
      carryOut(Job.Kind.TAGGING, "t" + number);
      if (number % 100 == 0) {
        copyAndReconcile(0, 1, 2);
      }
    }

    assertThat(metadata().jobs().placed()).isEqualTo(700);
    assertThat(metadata().jobs().all()).hasSize(ArchiveRetention.KEPT_JOBS + 1);
    assertThat(machine.state().audit()).hasSize(1);
    assertThat(histories.getLast().auditAfter(0, Long.MAX_VALUE))
        .extracting(AuditEntry::number)
        .isEqualTo(IntStream.rangeClosed(1, 1_400).mapToObj(n -> (long) n).toList());
    assertThat(metadata().jobs().inEffectAt(2 * 600))
        .as("a backup that 100 taggings have followed")
        .isEqualTo(600);
    assertThatThrownBy(() -> metadata().jobs().inEffectAt(2)).isInstanceOf(RpcException.class);
    assertThat(metadata().jobs().cutAfter(2)).isPresent();
  }

  @Test
  void nothingIsForgottenThatAMemberLacks() {
    carryOut(Job.Kind.CUT, "week-1");

    copyAndReconcile(0, 1);

    assertThat(metadata().jobs().retired()).isZero();
    assertThat(machine.state().auditArchived()).isZero();
  }

  @Test
  void aRetiredJobKeepsItsIdAndAMuteStaysInForce() {
    carryOut(Job.Kind.MUTE, "noise");
    carryOut(Job.Kind.CUT, "week-1");
    carryOut(Job.Kind.CUT, "week-2");
    copyAndReconcile(0, 1, 2);
    assertThat(metadata().jobs().all())
        .extracting(job -> job.spec().id())
        .containsExactly("noise", "week-2");
    assertThat(metadata().mutes(3)).hasSize(1);

    commit(pendingState -> reconciler.place(pendingState, place(Job.Kind.CUT, "week-1", "true")));
    assertThat(metadata().jobs().placed()).isEqualTo(3);
    assertThatThrownBy(
            () ->
                commit(
                    pendingState ->
                        reconciler.place(pendingState, place(Job.Kind.CUT, "week-1", "false"))))
        .hasMessageContaining("is taken");
    assertThatThrownBy(
            () ->
                JobScheduler.find(
                    metadata(), Job.Kind.CUT, "week-1", JobAndAuditArchive.Lookup.NOTHING))
        .as("asked through a node with an empty disk")
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code().status()).isEqualTo(503));
    assertThat(retention.pull(machine.state(), new PullHistory(2, 0, 0)).needsPeer()).isTrue();
  }

  @Test
  void cutsThatDropNothingEndNoRead() {
    carryOut(Job.Kind.CUT, "weekly");
    long watermark = machine.state().ledger().watermark();
    for (int number = 1; number <= 10; number++) {
      carryOut(Job.Kind.CUT, "hourly" + number, 0, JobMatchCounts.NONE);
    }

    copyAndReconcile(0, 1, 2);

    assertThat(metadata().jobs().retired()).isEqualTo(1);
    assertThat(VanishedLinks.anyAfter(metadata(), watermark)).isFalse();
    assertThat(metadata().jobs().inEffectAt(watermark)).isEqualTo(1);
    assertThat(VanishedLinks.anyAfter(metadata(), watermark - 1)).isTrue();
  }

  /** Aging may take a count for unknown, but never for less than it is. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLinksThatHaveGoneSinceAnyWatermarkAreNeverUndercounted(boolean ages) {
    var aging = new StoredPolicy(new Policy.Aging(50, List.of(), 60L), "desk", 0, 0);
    commit(
        next ->
            next.revise(next.metadata().withPolicies(ages ? Map.of("quota", aging) : Map.of())));
    var random = new SplittableRandom(1);
    var droppedAt = new TreeMap<Long, Long>();
    for (int number = 1; number <= 3 * ArchiveRetention.KEPT_JOBS; number++) {
      boolean cuts = random.nextInt(4) > 0;
      long dropped = cuts ? random.nextInt(3) * random.nextLong(1_000) : 0;
      carryOut(cuts ? Job.Kind.CUT : Job.Kind.TAGGING, "j" + number, dropped, JobMatchCounts.NONE);
      droppedAt.put(machine.state().ledger().watermark(), dropped);
      if (random.nextInt(4) == 0) {
        copyAndReconcile(0, 1, 2);
      }
      long since = random.nextLong(machine.state().ledger().watermark());
      Collection<Long> later = droppedAt.tailMap(since, false).values();
      long gone = later.stream().mapToLong(Long::longValue).sum();
      boolean isKnown = ages && later.size() <= ArchiveRetention.KEPT_JOBS;
      assertThat(VanishedLinks.countAfter(metadata(), since))
          .isIn(gone, isKnown ? gone : VanishedLinks.UNKNOWN);
    }
    assertThat(metadata().jobs().retired()).isGreaterThan(ArchiveRetention.KEPT_JOBS);
  }

  private void carryOut(Job.Kind kind, String id) {
    carryOut(kind, id, 0, null);
  }

  private void carryOut(Job.Kind kind, String id, long dropped, @Nullable JobMatchCounts counts) {
    commit(pendingState -> reconciler.place(pendingState, place(kind, id, "true")));
    commit(
        pendingState -> {
          var done =
              new JobRecord.Done(
                  pendingState.nextWatermark(), dropped, 0, kind == Job.Kind.CUT, counts);
          JobScheduler.end(
              pendingState, pendingState.metadata().jobs().current().orElseThrow(), done);
        });
  }

  private SubmitJob place(Job.Kind kind, String id, String cel) {
    String tag = kind == Job.Kind.TAGGING ? "tag" : null;
    var spec = new JobSpec(kind, id, cel, new Formula.Constant(true), tag, "root", 0);
    return new SubmitJob(
        spec, Map.of(), histories.getFirst().lookUp(kind, id), Author.cluster(spec.by()));
  }

  private void copyAndReconcile(int... nodes) {
    for (int node : nodes) {
      JobAndAuditArchive history = histories.get(node);
      for (int pulls = 0; pulls < 2; pulls++) {
        var pull = new PullHistory(node, history.jobs().last(), history.audit().last());
        HistoryPage page = retention.pull(machine.state(), pull);
        history.jobs().append(pull.jobs(), page.jobs());
        history.audit().append(pull.audit(), page.audit());
      }
    }
    commit(
        pendingState -> retention.reconcile(pendingState, pendingState.metadata().jobs().ended()));
  }

  private void commit(Consumer<NextControllerState> decision) {
    var pendingState = new NextControllerState(machine.state());
    decision.accept(pendingState);
    machine.apply(CborCodec.encode(pendingState.toRound()));
  }

  private ClusterMetadata metadata() {
    return machine.state().metadata();
  }
}
