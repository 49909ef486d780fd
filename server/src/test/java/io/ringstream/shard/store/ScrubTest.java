package io.ringstream.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.ringstream.Prerequisite;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubTest {
  private static final Path THREAD_IO = Path.of("/proc/thread-self/io");

  @Test
  void readsTheDiskAndNotThePageCache(@TempDir Path folder) throws IOException {
    Prerequisite.require(
        Files.isReadable(THREAD_IO) && isOnADisk(folder), "a disk whose reads Linux counts");
    try (LinkStore store = LinkStore.open(folder.resolve("links"), 0)) {
      Stores.save(store, 3, 1);
      store.closeSegment();
      SegmentInfo segment = store.segments().getFirst();
      // The first scrub also loads classes.
      store.scrub(segment);
      long before = bytesReadFromDisk();

      store.scrub(segment);

      assertThat(bytesReadFromDisk()).isGreaterThan(before);
    }
  }

  @Test
  void findsDamageToTheOpenSegment(@TempDir Path folder) throws IOException {
    try (LinkStore store = LinkStore.open(folder, 0)) {
      store.scrubOpenSegment();
      Stores.save(store, 100, 1_000);
      store.scrubOpenSegment();
      assertThat(store.isOpenSegmentDamaged()).isFalse();
      byte[] bytes = Files.readAllBytes(folder.resolve("open"));
      bytes[bytes.length - 1] ^= 1;
      Files.write(folder.resolve("open"), bytes);

      store.scrubOpenSegment();

      assertThat(store.isOpenSegmentDamaged()).isTrue();
    }
  }

  @Test
  void damageToTheOpenSegmentLeavesTheReadToAnotherReplica(@TempDir Path folder)
      throws IOException {
    try (LinkStore store = LinkStore.open(folder, 0)) {
      Stores.save(store, 100, 1_000);
      byte[] bytes = Files.readAllBytes(folder.resolve("open"));
      bytes[40] ^= 1;
      Files.write(folder.resolve("open"), bytes);

      Throwable failure = catchThrowable(() -> store.read(new PositionRange(0, 3), 3));

      assertThat(failure).isNotNull();
      assertThat(failure).isInstanceOf(MissingLinksException.class);
    }
  }

  private static boolean isOnADisk(Path folder) throws IOException {
    Path probe = folder.resolve("probe");
    DurableFiles.write(probe, new byte[1 << 16]);
    PageCache.evict(probe);
    long before = bytesReadFromDisk();
    return Files.readAllBytes(probe).length <= bytesReadFromDisk() - before;
  }

  private static long bytesReadFromDisk() throws IOException {
    return Long.parseLong(
        Files.readString(THREAD_IO).replaceAll("(?s).*\nread_bytes: (\\d+).*", "$1"));
  }
}
