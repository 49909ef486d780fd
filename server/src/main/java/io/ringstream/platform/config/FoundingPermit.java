package io.ringstream.platform.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.SyncGuard;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/**
 * The file with which an operator lets a node take part in founding a cluster. The node deletes it
 * once it knows of a cluster, so a disk that is emptied later cannot found a second one.
 *
 * @param folder the node's data folder, or that of its settings
 */
public record FoundingPermit(Path folder) {
  public static final String FILE = "new-cluster";
  private static final int MAX_BYTES = 18;

  public static FoundingPermit inData(NodeConfig config) {
    return new FoundingPermit(config.data());
  }

  public static FoundingPermit besideSettings(NodeConfig config) {
    return new FoundingPermit(config.file().resolveSibling("."));
  }

  /** The file records that time, so that the nodes can check their clocks against it. */
  public void grant(Instant now) {
    DurableFiles.createDirectories(folder);
    DurableFiles.write(folder.resolve(FILE), Long.toString(now.toEpochMilli()).getBytes(US_ASCII));
  }

  /** When it was granted, unless the file was created by hand. */
  public Optional<Long> grantedMillis() {
    try (InputStream in = Files.newInputStream(folder.resolve(FILE))) {
      return Optional.ofNullable(Longs.tryParse(new String(in.readNBytes(MAX_BYTES), US_ASCII)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** One that the node cannot delete would last for ever, so it does not count. */
  public boolean isValid() {
    return Files.exists(folder.resolve(FILE)) && Files.isWritable(folder);
  }

  public void useUp() {
    if (isValid()) {
      SyncGuard.rarely(() -> DurableFiles.deleteTree(folder.resolve(FILE)));
    }
  }
}
