package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(10)
class GrowingFileTest {
  @TempDir Path dir;

  @Test
  void rotatedLogIsReadToItsEndFirst() throws IOException {
    Path log = Files.writeString(dir.resolve("log"), "a");
    try (var growing = new GrowingFile(log, () -> false)) {
      assertThat(growing.read()).isEqualTo('a');
      Files.writeString(log, "b", APPEND);
      Files.move(log, dir.resolve("log.1"));
      Files.writeString(log, "the next log");
      assertThat(growing.readAllBytes()).asString().isEqualTo("b");
    }
  }

  @Test
  void emptiedLogEnds() throws IOException {
    Path log = Files.writeString(dir.resolve("log"), "a");
    try (var growing = new GrowingFile(log, () -> false)) {
      assertThat(growing.read()).isEqualTo('a');
      Files.writeString(log, "");
      assertThat(growing.read()).isEqualTo(-1);
    }
  }
}
