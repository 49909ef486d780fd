package io.ringstream.harness.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** What a failing disk does to a file. Both strike in the middle of the part that is in use. */
enum Damage {
  FLIPPED_BIT,
  TRUNCATION;

  /** Returns a test of whether the file has since been mended or thrown away. */
  BooleanSupplier strike(Path path) {
    byte[] before = Io.get(() -> Files.readAllBytes(path));
    int used = before.length;
    while (before[used - 1] == 0) {
      used--;
    }
    int middle = used / 2;
    Io.run(
        () -> {
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            if (this == TRUNCATION) {
              file.setLength(middle);
            } else {
              file.seek(middle);
              file.write(before[middle] ^ 0x10);
            }
          }
        });
    return () -> !isStillDamaged(path, before, middle);
  }

  private boolean isStillDamaged(Path path, byte[] before, int middle) {
    try {
      byte[] now = Files.readAllBytes(path);
      return Arrays.mismatch(before, now) == middle
          && (this == TRUNCATION
              ? now.length == middle
              : now.length > middle && now[middle] == (before[middle] ^ 0x10));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
