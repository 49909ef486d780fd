package io.ringstream.cli.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFilesTest {
  @Test
  void aFileThatHasBeenDeletedCountsAsFinished(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("links.csv");
    try (var _ = Files.newOutputStream(file)) {
      assertThat(OpenFiles.hasWriter(file)).isTrue();
      Files.delete(file);

      assertThat(OpenFiles.hasWriter(file)).isFalse();
    }
  }
}
