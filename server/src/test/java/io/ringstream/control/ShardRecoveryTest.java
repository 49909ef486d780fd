package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.consensus.Candidacy;
import io.ringstream.consensus.EntryId;
import io.ringstream.plan.Plans;
import io.ringstream.plan.ShardEpoch;
import io.ringstream.watch.WatchState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Shard 0 is on nodes 0, 1 and 2, of which node 0 is down. */
class ShardRecoveryTest {
  private static final int NODES = 5;
  private static final EntryId ACKNOWLEDGED = new EntryId(3, 40);

  private long nowMillis;
  private final Roster roster = new Roster(() -> nowMillis);
  private Draft draft = draft(ControlState.Ledger.empty(NODES));

  @Test
  void anEpochBeginsIfOneSurvivorHasWhatWasAcknowledged() {
    report(ACKNOWLEDGED, 100);

    assertThat(epochAfter(ACKNOWLEDGED, EntryId.NONE))
        .isEqualTo(new ShardEpoch(1, ACKNOWLEDGED, List.of(1L, 2L)));
  }

  @Test
  void aLongerLogOfAnEarlierTermIsNotEnough() {
    report(ACKNOWLEDGED, 100);

    assertThat(epochAfter(new EntryId(2, 90), new EntryId(3, 39))).isEqualTo(ShardEpoch.FIRST);
  }

  @Test
  void theOldLeaderIsFencedFromTheRoundInWhichTheEpochBegins() {
    report(ACKNOWLEDGED, 100);
    epochAfter(ACKNOWLEDGED, ACKNOWLEDGED);
    report(new EntryId(3, 41), 120);

    assertThat(draft.positions()[0]).isEqualTo(100);
  }

  @Test
  void afterAnUpgradeNoEpochBeginsUntilTheShardHasReportedAllItsLinks() {
    long[] positions = {100, 0, 0, 0, 0};
    draft =
        draft(
            new ControlState.Ledger(
                9, positions, Collections.nCopies(NODES, List.of()), Map.of(), List.of()));

    report(new EntryId(2, 30), 80);
    assertThat(epochAfter(ACKNOWLEDGED, ACKNOWLEDGED)).isEqualTo(ShardEpoch.FIRST);
    report(ACKNOWLEDGED, 100);
    assertThat(draft.isChanged()).isTrue();
    assertThat(epochAfter(ACKNOWLEDGED, ACKNOWLEDGED).floor()).isEqualTo(ACKNOWLEDGED);
  }

  private static Draft draft(ControlState.Ledger ledger) {
    return new Draft(
        new ControlState(1, Plans.founding(NODES), ledger, List.of(), WatchState.EMPTY));
  }

  private void report(EntryId entry, long end) {
    var reported = new ArrayList<>(Collections.nCopies(NODES, ShardProgress.NONE));
    reported.set(0, new ShardProgress(entry, end, 0, 0));
    draft.advance(reported);
  }

  private ShardEpoch epochAfter(EntryId lastOfNode1, EntryId lastOfNode2) {
    nowMillis += Roster.SILENCE_MILLIS;
    beat(1, lastOfNode1);
    beat(2, lastOfNode2);
    new ShardRecovery(roster).reconcile(draft);
    return draft.plan().placement(0).epoch();
  }

  private void beat(int node, EntryId last) {
    var copy = new Vitals.Copy(0, false, false, Set.of(0, 1, 2), new Candidacy(0, last, false));
    roster.heard(
        node,
        new Vitals(
            node,
            1,
            new Vitals.Disk(0, false),
            1,
            0,
            List.of(copy),
            List.of(),
            List.of(),
            Status.Delays.NONE));
  }
}
