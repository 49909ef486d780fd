package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.ringstream.metadata.ArchiveLog.Entry;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten of these records fill a file. */
class ArchiveLogTest {
  @TempDir private Path folder;

  @Test
  void recordsOutlastARestartHoweverTheyArrived() {
    var log = new ArchiveLog(folder);
    log.append(0, entries(1, 3));
    log.append(0, entries(1, 25));
    log.append(40, entries(41, 45));

    var reopened = new ArchiveLog(folder);

    assertThat(numbers(reopened.after(0, Long.MAX_VALUE))).isEqualTo(numbers(entries(1, 25)));
    assertThat(numbers(reopened.newest(key -> key == 7, 24, Long.MAX_VALUE)))
        .containsExactly(7L, 17L);
  }

  @Test
  void damageShortensTheLogAndRepairingOneFileBringsBackTheRest() throws IOException {
    var log = new ArchiveLog(folder);
    log.append(0, entries(1, 35));
    Files.write(folder.resolve("000000000010"), new byte[100]);

    assertThatThrownBy(() -> log.after(5, Long.MAX_VALUE)).isInstanceOf(RpcException.class);
    assertThat(log.last()).isEqualTo(10);
    assertThat(new ArchiveLog(folder).last()).isEqualTo(10);
    log.append(10, entries(11, 22));

    assertThat(numbers(log.after(0, Long.MAX_VALUE))).isEqualTo(numbers(entries(1, 35)));
  }

  @Test
  void aFileThatCouldNotBeReadForAMomentNeedsNoOtherNode() throws IOException {
    var log = new ArchiveLog(folder);
    log.append(0, entries(1, 35));
    Path file = folder.resolve("000000000010");
    Path away = Files.move(file, folder.resolve("away"));
    Files.createDirectory(file);
    assertThatThrownBy(() -> log.after(5, Long.MAX_VALUE)).isInstanceOf(RpcException.class);
    assertThat(new ArchiveLog(folder).last()).isEqualTo(10);

    Files.delete(file);
    Files.move(away, file);
    log.openFollowingFiles();

    assertThat(log.last()).isEqualTo(35);
  }

  @Test
  void anAuditLogOfVersion01MayBeginAnywhere() {
    new ArchiveLog(folder).append(0, entries(501, 520));

    assertThat(new ArchiveLog(folder).last()).isEqualTo(520);
  }

  /** Every record that is read is copied to the heap, so the allocation shows how much was. */
  @Test
  void openingALongLogDoesNotReadAllOfIt() {
    List<Entry> history = entries(1, 200);
    new ArchiveLog(folder).append(0, history);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long before = threads.getCurrentThreadAllocatedBytes();

    var reopened = new ArchiveLog(folder);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before)
        .isLessThan(history.stream().mapToLong(entry -> entry.bytes().length).sum());
    assertThat(reopened.last()).isEqualTo(200);
  }

  @Test
  void anIndexedLogFindsItsKeysAndNoticesDamagedAndMissingFiles() throws IOException {
    new ArchiveLog(folder).append(0, entries(1, 200));
    Files.write(folder.resolve("000000000050"), new byte[100]);
    var log = new ArchiveLog(folder);

    assertThat(numbers(log.newest(key -> key == 7, 24, Long.MAX_VALUE))).containsExactly(7L, 17L);
    log.scrub();
    assertThat(log.last()).isEqualTo(50);
    log.append(50, entries(51, 60));
    assertThat(log.last()).isEqualTo(200);

    Files.delete(folder.resolve("000000000030"));
    assertThat(new ArchiveLog(folder).last()).isEqualTo(30);
  }

  @Test
  void aDamagedIndexLosesNothingAndIsWrittenAgain() throws IOException {
    new ArchiveLog(folder).append(0, entries(1, 200));
    Path index = folder.resolve("index-000000");
    byte[] sound = Files.readAllBytes(index);
    Files.write(index, new byte[100]);

    var log = new ArchiveLog(folder);
    log.append(200, List.of());

    assertThat(log.last()).isEqualTo(200);
    assertThat(index).hasBinaryContent(sound);
  }

  private static List<Entry> entries(long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(number -> new Entry(number, number % 10, new byte[14_000]))
        .toList();
  }

  private static List<Long> numbers(List<Entry> entries) {
    return entries.stream().map(Entry::number).toList();
  }
}
