package io.ringstream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Code;
import io.ringstream.model.Batch;
import io.ringstream.shard.dedup.SpillRange;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ProducerWeekTest {
  @AutoClose private final FileSystem disks = Jimfs.newFileSystem(Configuration.unix());

  /** The senders, the heap and the limit are each a five-hundredth of the real ones. */
  @Test
  void sendersThatRestartAreNeverRefusedAndRetriesCountOnceForAWeek() throws IOException {
    var week =
        new ProducerWeek(new ProducerWeek.Size(80, 2, 0.5, 195_000, 80_000), disks.getPath("/"));

    assertThat(week.run(_ -> {})).isGreaterThan(10_000);

    assertThat(week.files())
        .as("the files of three replicas, merged by day and without the first day's")
        .hasSizeBetween(3 * 8, 3 * 30)
        .noneMatch(file -> SpillRange.ofFile(file).orElseThrow().from() == 0);
  }

  @Test
  void theStatusWarnsLongBeforeNamesAreRefusedAndAnIdleClusterMakesRoomAgain() {
    var week = new ProducerWeek(new ProducerWeek.Size(0, 0, 0, 195_000, 100), disks.getPath("/"));
    int names = 0;
    int unwarned = 0;
    for (; week.refusalOf(greedy(names)) == null; names++) {
      assertThat(names).isLessThan(400);
      unwarned = warns(week) ? unwarned : names;
    }

    assertThat(week.refusalOf(greedy(names))).isEqualTo(Code.TOO_MANY_PRODUCERS);
    assertThat(unwarned).isBetween(names / 3, names * 2 / 3);
    assertThat(week.refusalOf(Batch.Origin.of("honest", "first", 0, 0))).isNull();

    week.idle(Duration.ofDays(9));
    assertThat(week.refusalOf(greedy(names))).isNull();
    week.idle(Duration.ofHours(1));
    assertThat(warns(week)).isFalse();
  }

  private static Batch.Origin greedy(int number) {
    return Batch.Origin.of("greedy", "name-" + number, 0, 0);
  }

  private static boolean warns(ProducerWeek week) {
    return week.status().warnings().stream().anyMatch(text -> text.contains("producer names"));
  }
}
