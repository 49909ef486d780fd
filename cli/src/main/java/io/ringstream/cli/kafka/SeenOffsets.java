package io.ringstream.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * The offsets that this machine last committed, in one file each. Kafka forgets a group that is
 * away for a week, and then nothing in Kafka tells it from a new one. Reading never goes on from
 * these, as another member may have gone further.
 */
final class SeenOffsets {
  private final Path folder;
  private final String group;
  private final Map<Path, String> written = new HashMap<>();

  SeenOffsets(Path folder, String group) {
    this.folder = folder;
    this.group = group;
  }

  Path folderOf(String topicId) {
    String hash = Hashing.sha256().hashString(group + "\n" + topicId, UTF_8).toString();
    return folder.resolve(hash.substring(0, 32));
  }

  /** Of each partition of the topic that this machine has had. */
  Map<TopicPartition, String> read(String topic, String topicId) {
    var offsets = new HashMap<TopicPartition, String>();
    try (var files = Files.newDirectoryStream(folderOf(topicId))) {
      for (Path file : files) {
        Integer partition = Ints.tryParse(String.valueOf(file.getFileName()));
        if (partition != null) {
          offsets.put(new TopicPartition(topic, partition), Files.readString(file));
        }
      }
    } catch (IOException _) {
      // It has had none.
    }
    return offsets;
  }

  /** Whether this machine last had that partition in another topic of the same name and cluster. */
  boolean hadAnotherTopic(TopicPartition partition, String topicId) {
    try {
      String had = Files.readString(idFile(partition, topicId));
      return !had.isEmpty() && !had.equals(topicId);
    } catch (IOException _) {
      return false;
    }
  }

  void write(TopicPartition partition, Checkpoint committed) {
    String topicId = committed.topicId();
    Path file = folderOf(topicId).resolve(Integer.toString(partition.partition()));
    replace(file, Long.toString(committed.offset()));
    replace(idFile(partition, topicId), topicId);
  }

  /** Notes that the topic has that many partitions at that time. */
  void writeCount(String topicId, int partitions, long millis) {
    replace(countFile(topicId, partitions), Long.toString(millis));
  }

  /** The last time at which the topic was seen without that partition, or 0. */
  long lastLackedMillis(TopicPartition partition, String topicId) {
    return IntStream.rangeClosed(1, partition.partition())
        .mapToLong(count -> millisIn(countFile(topicId, count)))
        .max()
        .orElse(0);
  }

  private Path countFile(String topicId, int partitions) {
    return folderOf(topicId).resolve(partitions + ".count");
  }

  private long millisIn(Path file) {
    try {
      String text = written.containsKey(file) ? written.get(file) : Files.readString(file);
      return Objects.requireNonNullElse(Longs.tryParse(text), 0L);
    } catch (IOException _) {
      return 0;
    }
  }

  private Path idFile(TopicPartition partition, String topicId) {
    String cluster = topicId.substring(0, topicId.lastIndexOf('/') + 1);
    return folderOf(cluster + "\n" + partition.topic()).resolve(partition.partition() + ".id");
  }

  private void replace(Path file, String text) {
    if (!text.equals(written.put(file, text))) {
      try {
        Path next = file.resolveSibling(file.getFileName() + ".new");
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        Files.move(Files.writeString(next, text), file, ATOMIC_MOVE);
      } catch (IOException _) {
        // A container may have no home folder. The group works without these files.
      }
    }
  }
}
