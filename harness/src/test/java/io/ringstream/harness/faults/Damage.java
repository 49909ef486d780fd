package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.Io;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What a failing disk does to a file. */
enum Damage {
  FLIPPED_BIT,
  TRUNCATION;

  private static final String TERM = "\nterm=";

  /** For each damaged file, a test of whether it has been repaired. */
  record Wounds(Drill drill, Map<Path, BooleanSupplier> isMended) {
    void awaitMended() {
      drill.await(
          "every damaged file to be mended",
          () ->
              isMended.keySet().stream()
                  .filter(file -> !isMended.get(file).getAsBoolean())
                  .toList(),
          List::isEmpty);
    }
  }

  /** Damages every file of that kind on that node. */
  Wounds strike(Drill drill, int node, FileKind kind) {
    List<Path> files =
        drill.await("a " + kind, () -> kind.in(drill.nodes.data(node)), found -> !found.isEmpty());
    drill.nodes.note(this + " in " + files);
    var isMended = new HashMap<Path, BooleanSupplier>();
    for (Path file : files) {
      try {
        isMended.put(file, strike(file));
      } catch (UncheckedIOException failure) {
        // A running node may trim its log after the files were listed.
        if (!(failure.getCause() instanceof NoSuchFileException)) {
          throw failure;
        }
      }
    }
    return isMended.isEmpty() ? strike(drill, node, kind) : new Wounds(drill, isMended);
  }

  /** Returns a test of whether the file has since been repaired or thrown away. */
  private BooleanSupplier strike(Path path) {
    byte[] before = Io.get(() -> Files.readAllBytes(path));
    int spot = spot(before);
    Io.run(
        () -> {
          try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            if (this == TRUNCATION) {
              file.setLength(spot);
            } else {
              file.seek(spot);
              file.write(before[spot] ^ 0x10);
            }
          }
        });
    return () -> !isStillDamaged(path, before, spot);
  }

  /** The middle of the part that is in use; but half of a vote is a comment, so there its term. */
  private static int spot(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.ISO_8859_1);
    if (text.startsWith("#") && text.contains(TERM)) {
      return text.indexOf(TERM) + TERM.length();
    }
    int used = bytes.length;
    while (bytes[used - 1] == 0) {
      used--;
    }
    return used / 2;
  }

  private boolean isStillDamaged(Path path, byte[] before, int spot) {
    try {
      byte[] now = Files.readAllBytes(path);
      return Arrays.mismatch(before, now) == spot
          && (this == TRUNCATION
              ? now.length == spot
              : now.length > spot && now[spot] == (before[spot] ^ 0x10));
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
