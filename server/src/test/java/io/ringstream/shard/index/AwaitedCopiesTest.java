package io.ringstream.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.shard.store.PositionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedCopiesTest {
  private final AwaitedCopies copies = new AwaitedCopies();

  @Test
  void onlyLongRunsAreAwaitedAndOnlyWhileAnotherReplicaIsFollowed() {
    assertThat(copies.await(run(0, 100))).isFalse();
    copies.acceptFrom(100);
    assertThat(copies.await(run(0, 100))).isTrue();
    assertThat(copies.await(run(100, 199))).isFalse();
  }

  @Test
  void aRunThatWasGivenUpIsAwaitedAgainOnlyByTheNextPurge() {
    copies.acceptFrom(1);
    copies.await(run(0, 100));
    copies.giveUp();
    copies.acceptFrom(1);

    assertThat(copies.await(run(0, 100))).isFalse();
    assertThat(copies.positions()).isZero();
    copies.forgetIf(_ -> true);
    assertThat(copies.await(run(0, 100))).isTrue();
  }

  @Test
  void aRunIsReplacedOnlyByOneThatCoversIt() {
    copies.acceptFrom(1);
    List<IndexRun> own = List.of(run(0, 100), run(100, 300), run(300, 400));
    own.forEach(copies::await);

    assertThat(copies.replacementsAmong(List.of(run(0, 200), run(200, 300))))
        .containsExactly(run(0, 200));
    assertThat(own).filteredOn(copies::contains).containsExactly(run(0, 100), run(300, 400));
  }

  private static IndexRun run(long from, long to) {
    return new IndexRun(from, new PositionRange(from, to), 0, 0, 0, IndexRun.Layout.NO_LATE_LINKS);
  }
}
