package io.ringstream.harness.faults;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Has a cluster's nodes start with {@code src/main/c/saboteur.c} preloaded. */
public final class Saboteur {
  private static final Path SOURCES =
      Path.of(System.getProperty("ringstream.home"), "harness/src/main/c");

  private Saboteur() {}

  /** {@code variables} are as for {@link #preloading}. */
  public static ClusterSpec within(ClusterSpec spec, String... variables) {
    return preloading(spec, compiled("saboteur.c"), variables);
  }

  /** In place of the saboteur: no bulk build advances while the file {@link #buildHold} exists. */
  public static ClusterSpec holdingBuilds(ClusterSpec spec) {
    return preloading(spec, compiled("held_builds.c"));
  }

  /** In place of the saboteur: a node's syncs hang or crawl as {@code sick_syncs.c} says. */
  public static ClusterSpec withSickSyncs(ClusterSpec spec) {
    return preloading(spec, compiled("sick_syncs.c"));
  }

  public static Path buildHold(LocalCluster cluster) {
    return cluster.dir().resolve("hold-builds");
  }

  private static Path compiled(String source) {
    Path library = newFile(".so");
    Command.run(
            List.of(
                "cc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                library.toString(),
                SOURCES.resolve(source).toString()))
        .requireSuccess();
    return library;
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
