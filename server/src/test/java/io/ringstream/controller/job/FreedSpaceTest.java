package io.ringstream.controller.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreedSpaceTest extends JobQueueFixture {
  @Test
  void theDiskOfADrainingNodeCountsOnlyWhileItHasLinks() {
    reportViews(97, 0);
    ClusterMetadata before = state().metadata();
    commit(next -> next.revise(before.withMembers(before.members(), List.of(0))));
    assertThat(scheduler.usage(state()).diskFull()).isTrue();

    ReplicaPlacement moved = ReplicaPlacement.at(List.of(1));
    commit(next -> next.revise(next.metadata().withPlacement(0, moved).withPlacement(1, moved)));

    assertThat(scheduler.usage(state()).diskFull()).isFalse();
    assertThat(scheduler.usage(state()).diskFill()).isZero();
  }
}
