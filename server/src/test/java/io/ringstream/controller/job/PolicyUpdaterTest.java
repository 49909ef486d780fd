package io.ringstream.controller.job;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.ControllerMessages.PolicyDecision;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.protocol.DiskDemand;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.platform.codec.CborCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A policy's cut takes effect only while the grounds on which it was decided stand. */
class PolicyUpdaterTest extends JobQueueFixture {
  private static final Policy FIRST = new Policy.Aging(50, List.of(), 3600L);
  private static final Policy CORRECTED = new Policy.Aging(50, List.of("case"), 3600L);

  private PolicyDecision decision;

  @BeforeEach
  void decideOnACut() {
    set(FIRST);
    decision =
        new PolicyDecision("safety", state().metadata().retention().policies().get("safety"), 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPolicyThatWasReplacedOrRemovedOrdersNothing(boolean isRemoved) {
    change(isRemoved);

    assertThatThrownBy(this::order).hasMessageContaining("changed or removed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacingOrRemovingAPolicyCancelsItsCut(boolean isRemoved) {
    order();
    reconcile();
    set(FIRST);
    assertThat(job("safety~1").hasEnded()).isFalse();

    change(isRemoved);

    assertThat(job("safety~1").state()).isInstanceOf(JobRecord.Cancelled.class);
    assertThat(state().metadata().forests().building()).isNull();
  }

  @Test
  void aPolicyOfAnEarlierReleaseWaitsUntilItIsSetWithAQuota() {
    var stored =
        Map.of("policy", List.of("Aging", Map.of("threshold", 0.8, "keep", 0.5)), "by", "desk");
    StoredPolicy old = CborCodec.decode(CborCodec.encode(stored), StoredPolicy.class);
    assertThat(old.policy())
        .isEqualTo(new Policy.Aging(0, Map.of(), List.of(), 604_800L, 0, 0.8, 0.5));
    assertThat(old.mustBeSetAgain()).isTrue();
    commit(next -> next.revise(next.metadata().withPolicies(Map.of("safety", old))));

    decision = new PolicyDecision("safety", old, 0);
    assertThatThrownBy(this::order).isInstanceOf(Refusal.class);

    set(FIRST);

    assertThat(state().metadata().retention().policies().get("safety").mustBeSetAgain()).isFalse();
  }

  @Test
  void aPolicyOfAnEarlierReleaseIsStoredAgainAsThatReleaseWroteIt() {
    var fields =
        Map.of("threshold", 0.8, "keep", 0.5, "exceptTags", List.of(), "minAgeSeconds", 60);
    Policy old = CborCodec.decode(CborCodec.encode(List.of("Aging", fields)), Policy.class);

    assertThat(CborCodec.decode(CborCodec.encode(old), Object.class)).isEqualTo(fields);
  }

  @Test
  void agingOrdersNothingIfAnotherCutHasDroppedLinksSinceItCounted() {
    place(cut("flood", "true"));
    finishRunningCut(900);

    assertThatThrownBy(this::order).hasMessageContaining("had counted");
  }

  @Test
  void agingOrdersNothingIfTheCutsSinceItCountedAreForgotten() {
    place(cut("flood", "true"));
    finishRunningCut(900);
    place(cut("typo", "true"));
    finishRunningCut(0);
    commit(next -> next.revise(next.metadata().retiring(2)));
    assertThat(state().metadata().jobs().all()).hasSize(1);

    assertThatThrownBy(this::order).hasMessageContaining("had counted");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void smallCutsDuringACountAddUp(int cuts) {
    set(new Policy.Aging(10_000, List.of(), 3600L));
    decision =
        new PolicyDecision("safety", state().metadata().retention().policies().get("safety"), 0);
    for (int i = 0; i < cuts; i++) {
      place(cut("small" + i, "true"));
      finishRunningCut(6);
    }

    assertThat(catchThrowable(this::order) == null).isEqualTo(cuts == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 900})
  void aCutThatMakesRoomCancelsTheAgingBehindIt(long dropped) {
    place(cut("flood", "true"));
    order();

    finishRunningCut(dropped);

    assertThat(job("safety~1").hasEnded()).isEqualTo(dropped > 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 900})
  void aCutThatMakesRoomCancelsTheAgingThatSharesItsBuild(long dropped) {
    order();
    place(cut("flood", "true"));

    finishBuild(new JobMatchCounts(dropped, 0, 0).plus(new JobMatchCounts(50, 0, 0).asEarlier(1)));

    assertThat(job("safety~1").state())
        .isInstanceOf(dropped > 0 ? JobRecord.Cancelled.class : JobRecord.Done.class);
  }

  @Test
  void theDisksCountOnceTheNodesThatAreUpHavePurgedAndMeasuredAgain() {
    place(cut("flood", "true"));
    finishRunningCut(900);
    passTime(0);
    assertThat(scheduler.usage(state()).freeing()).isTrue();

    report(0, 1);
    assertThat(scheduler.usage(state()).freeing()).isTrue();
    passTime(1);

    assertThat(scheduler.usage(state()).freeing()).isFalse();
    assertThat(job("flood").awaitsPurge()).isTrue();
  }

  @Test
  void aBatchThatIsRefusedForLackOfRoomCountsAsAFullDiskForAWhile() {
    report(0, 0);
    nowMillis += 60_000;
    passTime(0);
    assertThat(scheduler.usage(state()).diskFull()).isFalse();

    var room = new DiskRoom(liveness, state().metadata());
    liveness.largeBatches().credit(room, 0, 0, new DiskDemand(0, 0, 900_000, 0));
    assertThat(scheduler.usage(state()).diskFull()).isTrue();

    nowMillis += 60_000;
    assertThat(scheduler.usage(state()).diskFull()).isFalse();
  }

  /** Node 1 stays away. */
  private void passTime(int purgedThrough) {
    nowMillis += DiskPressure.MEASURED_WITHIN_MILLIS;
    report(0, purgedThrough);
  }

  private void finishRunningCut(long dropped) {
    String id = state().metadata().jobs().current().orElseThrow().spec().id();
    finishBuild(new JobMatchCounts(dropped, 0, 0));
    assertThat(job(id).state()).isInstanceOf(JobRecord.Done.class);
  }

  private void finishBuild(JobMatchCounts counts) {
    reconcile();
    ForestGeneration building = requireNonNull(state().metadata().forests().building());
    long watermark = state().ledger().watermark();
    var end =
        new RingCheckpoint(watermark, new long[2], 100, counts, ForestTotals.EMPTY, List.of());
    commit(next -> next.save(building, end));
    ring.committed(state());
    ring.heard(building.ringEpochId(), end, watermark);
    reconcile();
  }

  private void order() {
    place(spec(Job.Kind.CUT, "safety~1", "true", null, "policy safety"), decision);
  }

  private void change(boolean isRemoved) {
    if (isRemoved) {
      commit(next -> PolicyUpdater.remove(next, "safety"));
    } else {
      set(CORRECTED);
    }
  }

  private void set(Policy policy) {
    commit(next -> PolicyUpdater.set(next, new SetPolicy("safety", policy, ADMIN, 0)));
  }
}
