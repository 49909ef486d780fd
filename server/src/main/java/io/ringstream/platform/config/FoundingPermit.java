package io.ringstream.platform.config;

import io.ringstream.platform.disk.DurableFiles;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file with which an operator lets a node take part in founding a cluster. The node deletes it
 * once it knows of a cluster, so a disk that is emptied later cannot found a second one.
 *
 * @param folder the node's data folder, or that of its settings
 */
public record FoundingPermit(Path folder) {
  public static final String FILE = "new-cluster";

  public static FoundingPermit inData(NodeConfig config) {
    return new FoundingPermit(config.data());
  }

  public static FoundingPermit besideSettings(NodeConfig config) {
    return new FoundingPermit(config.file().resolveSibling("."));
  }

  public void grant() {
    DurableFiles.createDirectories(folder);
    DurableFiles.write(folder.resolve(FILE), new byte[0]);
  }

  /** One that the node cannot delete would last for ever, so it does not count. */
  public boolean isValid() {
    return Files.exists(folder.resolve(FILE)) && Files.isWritable(folder);
  }

  public void useUp() {
    if (isValid()) {
      DurableFiles.deleteTree(folder.resolve(FILE));
    }
  }
}
