package io.ringstream.harness.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.spi.ToolProvider;

/**
 * Builds the release that might follow this one, from this one's sources and a few edits. Its next
 * feature level adds a field to the controller's log entries, and one to the message that every
 * fresh question sends. At that level it writes both in every case, and this release can read
 * neither.
 */
final class NextRelease {
  static final int THIS_LEVEL = 4;
  static final int LEVEL = THIS_LEVEL + 1;
  static final String STORED_VALUE = "written-at-level-" + LEVEL;
  static final String MESSAGE_SEEN = "A question came with the field of level " + LEVEL;

  private static final Path HOME = Path.of(System.getProperty("ringstream.home"));
  private static final Path THIS_LIB = HOME.resolve("cli/target/lib");
  private static final String NEW_FIELD =
      "@io.ringstream.platform.codec.Since(" + LEVEL + ") String added, ";
  private static final String VALUE =
      "metadata.featureLevel() >= " + LEVEL + " ? \"" + STORED_VALUE + "\" : \"\", ";

  private final Path folder;
  private final Set<String> editedSources = new LinkedHashSet<>();

  NextRelease(Path folder) throws IOException {
    this.folder = folder;
    edit("platform/codec/FeatureLevels", "new FeatureLevels(SECOND, ", "1 + ");
    edit("controller/state/ControllerStateMachine", "record Round(", NEW_FIELD);
    edit("controller/state/ControllerStateMachine", "new Round(", VALUE);
    edit("controller/state/NextControllerState", "new ControllerStateMachine.Round(", VALUE);
    edit("ring/protocol/RingMessages", "record LookupRequest(", NEW_FIELD);
    edit(
        "ring/protocol/RingMessages",
        "NO_TOKEN = \"(cluster)\";",
        """
        private static boolean seen;
        public LookupRequest {
          if (!added.isEmpty() && !seen) {
            seen = true;
            System.err.println("%s");
          }
        }
        public LookupRequest(List<EntityLookup> a, boolean b, Freshness c, long d, String e) {
          this("", a, b, c, d, e);
        }
        """
            .formatted(MESSAGE_SEEN));
    edit("query/stages/StagedForestReader", "new LookupRequest(", VALUE);
    build();
    install(false);
  }

  /** The same cluster, whose nodes start from the release that is installed at that moment. */
  ClusterSpec launching(ClusterSpec spec) throws IOException {
    Path script = folder.resolve("ringstream");
    Files.writeString(
        script,
        "#!/bin/sh\nRINGSTREAM_LIB=$(cat '%s') exec '%s' \"$@\"\n"
            .formatted(folder.resolve("installed"), spec.launcher()));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    return spec.launchedBy(script);
  }

  void install(boolean next) {
    Path lib = next ? folder.resolve("lib") : THIS_LIB;
    Io.run(() -> Files.writeString(folder.resolve("installed"), lib.toString()));
  }

  /** Inserts text after each occurrence of {@code anchor}, in a copy of that class's source. */
  private void edit(String name, String anchor, String inserted) throws IOException {
    Path original = HOME.resolve("server/src/main/java/io/ringstream/" + name + ".java");
    Path copy = folder.resolve(original.getFileName());
    String source = Files.readString(editedSources.add(copy.toString()) ? original : copy);
    assertThat(source.contains(anchor)).as("%s contains %s", name, anchor).isTrue();
    Files.writeString(copy, source.replace(anchor, anchor + inserted));
  }

  private void build() {
    String jar = folder.resolve("lib/" + serverJarName()).toString();
    String classes = folder.resolve("classes").toString();
    Command.run(List.of("cp", "-r", THIS_LIB.toString(), folder.toString())).requireSuccess();
    var compile = new ArrayList<>(List.of("-proc:none", "-cp", jar, "-d", classes));
    compile.addAll(editedSources);
    runTool("javac", compile.toArray(String[]::new));
    runTool("jar", "--update", "--file", jar, "-C", classes, "io");
  }

  private static String serverJarName() {
    String[] names = THIS_LIB.toFile().list((_, name) -> name.startsWith("ringstream-server"));
    assertThat(names).hasSize(1);
    return names[0];
  }

  private static void runTool(String name, String... words) {
    int exitCode = ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, words);
    assertThat(exitCode).as(name).isZero();
  }
}
