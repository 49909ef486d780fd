package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredReplicasTest {
  @Test
  void aNodeThatDiedWhileOpeningTooManyReplicasGetsBuffersForAll(@TempDir Path data)
      throws IOException {
    Duration day = Duration.ofDays(1);
    NodeConfig config = Configs.of("c", 0, TestMetadata.members(3), data, day, day);
    assertThat(StoredReplicas.mostToOpen(config)).isEqualTo(24);
    for (int shard = 0; shard < 30; shard++) {
      Files.createDirectory(data.resolve("shard-" + shard));
    }
    assertThat(StoredReplicas.mostToOpen(config)).as("without its metadata").isEqualTo(30);

    ClusterMetadata metadata = TestMetadata.founding(3);
    for (int shard = 3; shard < 64; shard++) {
      metadata = metadata.withPlacement(shard, ReplicaPlacement.at(List.of(0, 1, 2)));
    }
    ChecksummedFile.write(data.resolve("plan"), MetadataCache.MAGIC, CborCodec.encode(metadata));

    assertThat(config.budget().jvmOptions(StoredReplicas.mostToOpen(config)))
        .contains("-XX:MaxDirectMemorySize=" + (168 << 20));
  }
}
