package io.ringstream.node;

import io.ringstream.platform.os.PageCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the small files of a running node, which itself reads them only as it starts. It writes the
 * identity again, since only damage to that would keep the node from starting.
 */
public record SmallFileScrubber(Path data, DataFolderIdentity identity) {
  private static final Logger LOG = LoggerFactory.getLogger(SmallFileScrubber.class);

  public void scrub() {
    StoredFile.smallOnesIn(data).forEach(this::scrub);
  }

  private void scrub(Path file, StoredFile kind) {
    try {
      PageCache.evict(file);
      kind.verify(file);
    } catch (IOException | UncheckedIOException damage) {
      if (kind == StoredFile.IDENTITY) {
        LOG.warn("{}; it is written again", damage.getMessage());
        identity.write(file);
      } else if (Files.exists(file)) {
        LOG.warn("{}; the next start repairs that", damage.getMessage());
      }
    }
  }
}
