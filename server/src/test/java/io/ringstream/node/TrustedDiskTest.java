package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.config.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrustedDiskTest {
  @TempDir private Path data;

  @Test
  void anOverwrittenFolderIsNotTheLatest() throws IOException {
    Path log = Files.createDirectories(data.resolve("control/log/group"));
    Files.createFile(log.resolve("reached-5"));
    Files.createFile(log.resolve("reached-9"));

    assertThatThrownBy(() -> prepare(DiskTrust.LATEST))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("despite-loss");
    prepare(DiskTrust.DESPITE_LOSS);
  }

  @Test
  void onlyAnAcceptedLossDeletesTheForest() throws IOException {
    Path partition = Files.createDirectories(data.resolve("forest/1/0"));

    prepare(DiskTrust.LATEST);
    assertThat(partition).exists();
    prepare(DiskTrust.DESPITE_LOSS);
    assertThat(partition).doesNotExist();
  }

  private void prepare(DiskTrust trust) throws IOException {
    Duration day = Duration.ofDays(1);
    TrustedDisk.prepare(
        Configs.withTrust(Configs.of("c", 0, TestMetadata.members(3), data, day, day), trust));
  }
}
