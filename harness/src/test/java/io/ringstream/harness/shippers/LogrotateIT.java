package io.ringstream.harness.shippers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@code send --follow} beside the real logrotate. Each line links one hub to a new entity, so the
 * size of that group shows a loss, and the count of links a repeat.
 */
@Tag("long")
class LogrotateIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static LocalCluster cluster;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path folder;

  private int written;

  @BeforeAll
  static void start() {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
  }

  @ParameterizedTest
  @CsvSource({
    "create;compress;delaycompress, ",
    "nocreate;compress, ",
    "copytruncate;compress, ",
    "create;olddir old;createolddir;extension .log, old/app.*.log"
  })
  void eachLineCountsOnceThroughRotationsAPauseAndAKill(String directives, String rotated)
      throws IOException {
    long linksBefore = cluster.client().summary().links();
    Files.writeString(
        folder.resolve("logrotate.conf"),
        "%s {%nrotate 20%n%s%n}%n".formatted(log(), directives.replace(';', '\n')));
    Files.createFile(log());
    try (Background first = follow(rotated)) {
      awaitAll();
      rotateThreeTimes();
      awaitAll();
      first.signal("STOP");
      rotateThreeTimes();
      first.signal("CONT");
      awaitAll();
      rotateThreeTimes();
      first.kill();
    }
    rotateThreeTimes();

    try (var _ = follow(rotated)) {
      awaitAll();
    }

    assertThat(cluster.client().summary().links() - linksBefore).isEqualTo(written);
  }

  private Background follow(String rotated) throws IOException {
    var words = new ArrayList<>(List.of(cluster.spec().launcher().toString(), "send", "--follow"));
    words.addAll(List.of("--dir=" + cluster.dir(), "--state=" + folder.resolve("state")));
    if (rotated != null) {
      words.add("--rotated=" + folder.resolve(rotated));
    }
    words.add(log().toString());
    return new Background(words, Map.of(), folder);
  }

  private void rotateThreeTimes() throws IOException {
    for (int rotation = 0; rotation < 3; rotation++) {
      write();
      String status = "--state=" + folder.resolve("logrotate.status");
      Command.run(List.of("/usr/sbin/logrotate", "--force", status, folder + "/logrotate.conf"))
          .requireSuccess();
    }
  }

  private void write() throws IOException {
    try (OutputStream out = Files.newOutputStream(log(), CREATE, APPEND)) {
      for (int line = 0; line < 200; line++) {
        out.write(
            "{\"src\":\"%s\",\"dst\":\"%<s/%d\"}\n".formatted(hub(), written++).getBytes(UTF_8));
      }
    }
  }

  /** Writes to the newest file first, so that nothing before it can still be on its way. */
  private void awaitAll() throws IOException {
    write();
    Await.until("every line", () -> cluster.client().group(hub()).size(), it -> it == written + 1);
  }

  private Path log() {
    return folder.resolve("app.log");
  }

  private String hub() {
    return folder.getFileName().toString();
  }
}
