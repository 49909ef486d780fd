package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/**
 * The offsets that this machine last committed, in one file each. Kafka forgets a group that is
 * away for a week, and then nothing in Kafka tells it from a new one. Reading never goes on from
 * these, as another member may have gone further.
 */
final class SeenOffsets {
  private final Path folder;
  private final String group;
  private final Map<Path, Long> written = new HashMap<>();

  SeenOffsets(Path folder, String group) {
    this.folder = folder;
    this.group = group;
  }

  Path fileOf(TopicPartition partition, String topicId) {
    String name = String.join("\n", group, topicId, partition.toString());
    return folder.resolve(Hashing.sha256().hashString(name, UTF_8).toString().substring(0, 32));
  }

  Optional<Long> read(TopicPartition partition, String topicId) {
    try {
      return Optional.ofNullable(Longs.tryParse(Files.readString(fileOf(partition, topicId))));
    } catch (IOException absent) {
      return Optional.empty();
    }
  }

  void write(TopicPartition partition, Checkpoint committed) {
    Path file = fileOf(partition, committed.topicId());
    if (!Long.valueOf(committed.offset()).equals(written.put(file, committed.offset()))) {
      try {
        Path next = Files.createDirectories(folder).resolve(file.getFileName() + ".new");
        Files.move(Files.writeString(next, Long.toString(committed.offset())), file, ATOMIC_MOVE);
      } catch (IOException _) {
        // A container may have no home folder. The group works without these files.
      }
    }
  }
}
