package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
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
  void rotatedLogIsFollowedUntilItsWriterHasMovedOn() throws IOException {
    Path log = Files.writeString(dir.resolve("log"), "");
    Path rotated = dir.resolve("log.1");
    var looks = new AtomicInteger();
    BooleanSupplier writesLate =
        () -> {
          if (looks.incrementAndGet() == 2) {
            append(rotated, "late");
            append(log, "the next log");
          }
          return false;
        };
    try (var growing = new GrowingFile(log, writesLate)) {
      Files.move(log, rotated);
      Files.createFile(log);
      assertThat(growing.readAllBytes()).asString().isEqualTo("late");
    }
  }

  @Test
  void logThatTakesAnothersPlaceJustAsItIsOpenedDoesNotEndToBeSentAgain() throws IOException {
    Path log = Files.writeString(dir.resolve("log"), "the last log");
    Path rotated = dir.resolve("log.1");
    Uploader.Opener rotatesFirst =
        () -> {
          if (!Files.exists(rotated)) {
            Files.move(log, rotated);
            Files.writeString(log, "a");
          }
          return Files.newInputStream(log);
        };
    var looks = new AtomicInteger();
    BooleanSupplier writesLate =
        () -> {
          if (looks.incrementAndGet() == 3) {
            append(log, "b");
          }
          return false;
        };
    try (var growing = new GrowingFile(log, writesLate, rotatesFirst)) {
      assertThat(growing.readNBytes(2)).asString().isEqualTo("ab");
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

  private static void append(Path file, String text) {
    try {
      Files.writeString(file, text, APPEND);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
