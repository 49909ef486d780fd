package io.ringstream.forest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SizeUndoLogTest {
  private final SizeUndoLog changes = new SizeUndoLog(4);

  @Test
  void aGiantThatSwallowsNewEntitiesCostsOneNote() {
    changes.watch(10);
    for (int entity = 10; entity < 10_000; entity++) {
      changes.beforeJoin(3, entity);
      changes.beforeJoin(entity, 1);
    }

    assertThat(changes.written()).isEqualTo(1);
    assertThat(LongStream.of(changes.since(0, 0, 10)).map(SizeUndoLog::size)).containsExactly(10L);
  }

  @Test
  void aMomentIsForgottenJustWhenItsFirstNoteIsOverwritten() {
    changes.watch(10);
    for (int root = 0; root < 5; root++) {
      assertThat(changes.reachesBackTo(0)).isTrue();
      changes.beforeJoin(root, 100 + root);
    }

    assertThat(changes.reachesBackTo(0)).isFalse();
    assertThat(LongStream.of(changes.since(1, 0, 10)).map(SizeUndoLog::size))
        .containsExactly(101L, 102L, 103L, 104L);
  }
}
