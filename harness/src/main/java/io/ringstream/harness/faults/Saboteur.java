package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Has a cluster's nodes start with {@code src/main/c/saboteur.c} preloaded. */
public final class Saboteur {
  private static final Path SOURCE =
      Path.of(System.getProperty("ringstream.home"), "harness/src/main/c/saboteur.c");

  private Saboteur() {}

  /** {@code variables} are as for {@link #preloading}. */
  public static ClusterSpec within(ClusterSpec spec, String... variables) {
    Path library = newFile(".so");
    Command.run(
            List.of("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), SOURCE.toString()))
        .requireSuccess();
    return preloading(spec, library, variables);
  }

  /** Has the saboteur, which must be added next, also note which names each sync makes durable. */
  public static ClusterSpec notingNames(ClusterSpec spec) {
    return preloading(spec, Path.of(""), "SABOTEUR_NAMES=1");
  }

  /** {@code variables} are further lines of the form {@code NAME=value}. */
  static ClusterSpec preloading(ClusterSpec spec, Path library, String... variables) {
    Path script = newFile(".sh");
    String text =
        "#!/bin/sh\nexec env LD_PRELOAD=\"%s $LD_PRELOAD\" %s '%s' \"$@\"\n"
            .formatted(library, String.join(" ", variables), spec.launcher());
    Io.run(() -> Files.writeString(script, text));
    Io.run(
        () -> Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------")));
    return spec.launchedBy(script);
  }

  private static Path newFile(String suffix) {
    Path file = Io.get(() -> Files.createTempFile("saboteur", suffix));
    file.toFile().deleteOnExit();
    return file;
  }
}
