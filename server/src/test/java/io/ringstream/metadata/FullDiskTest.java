package io.ringstream.metadata;

import io.ringstream.KnownBug;
import io.ringstream.Prerequisite;
import io.ringstream.platform.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDiskTest {
  /** Every write to it fails as on a disk without a free byte. */
  private static final Path FULL = Path.of("/dev/full");

  /** New metadata is adopted on an event loop, where any exception stops the node. */
  @Test
  @ExpectedToFail(
      value = "A disk that something else fills to the last byte stops its node",
      withExceptions = KnownBug.class)
  void aNodeOutlivesMetadataThatItHasNoRoomFor(@TempDir Path data) throws IOException {
    Prerequisite.require(Files.isWritable(FULL), FULL.toString());
    var cache = new MetadataCache(data.resolve("plan"));
    ClusterMetadata first = TestMetadata.founding(1);
    cache.adopt(MetadataUpdate.of(first, 0));
    Files.createSymbolicLink(data.resolve("plan" + DurableFiles.TEMPORARY_SUFFIX), FULL);

    MetadataUpdate next = MetadataUpdate.of(first.withVersion(first.version() + 1), 0);

    KnownBug.showsAs(UncheckedIOException.class, () -> cache.adopt(next));
  }
}
