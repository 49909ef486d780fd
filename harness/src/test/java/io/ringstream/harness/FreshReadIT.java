package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FreshReadIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void freshQuestionsWriteNothingToDisk() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    cluster.client().save("{\"src\":\"a\",\"dst\":\"b\"}");
    Await.until("a whole cluster", cluster.client()::status, Status::whole);

    // The batch's stamp and checkpoint are written a little later, so the first tries may differ.
    Await.until(
        "twenty questions with no write",
        () -> {
          Map<Path, FileTime> before = writeTimes(cluster);
          IntStream.range(0, 20)
              .forEach(_ -> assertThat(cluster.client().summary().stale()).isFalse());
          return writeTimes(cluster).equals(before);
        },
        unchanged -> unchanged);
  }

  /** Each node also syncs a small file every second, to time its disk. */
  private static Map<Path, FileTime> writeTimes(LocalCluster cluster) {
    var times = new TreeMap<Path, FileTime>();
    for (int node = 0; node < cluster.spec().nodes(); node++) {
      Folders.files(cluster.data(node)).entrySet().stream()
          .filter(file -> !file.getKey().getFileName().toString().contains("probe"))
          .forEach(file -> times.put(file.getKey(), file.getValue().lastModifiedTime()));
    }
    return times;
  }
}
