package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.config.Configs;
import io.ringstream.disk.Durably;
import io.ringstream.net.ManualLoop;
import io.ringstream.plan.Plans;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @Test
  void aDiskThatCannotBeMeasuredStopsTheNodeAndDoesNotPassForFull(@TempDir Path disk) {
    Path data = disk.resolve("data");
    var loop = new ManualLoop();
    var config = Configs.of("c", 0, Plans.members(1), data, Duration.ZERO, Duration.ZERO);
    var folder = new DataFolder(config, loop);
    loop.runFor(0);
    assertThat(folder.disk().fill()).isLessThan(1);

    Durably.deleteTree(data);

    assertThatThrownBy(() -> loop.runFor(1_000)).isInstanceOf(UncheckedIOException.class);
  }
}
