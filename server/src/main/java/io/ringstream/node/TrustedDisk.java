package io.ringstream.node;

import io.ringstream.directory.ForestFolders;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.RaftLogVerifier;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node with the setting {@code trust-disk} does before it opens anything in its folder. */
final class TrustedDisk {
  private static final Logger LOG = LoggerFactory.getLogger(TrustedDisk.class);

  private TrustedDisk() {}

  static void prepare(NodeConfig config) throws IOException {
    if (config.acceptsLoss()) {
      LOG.warn(
          "trust-disk is despite-loss, so this node gives up the confirmed links, holds, jobs, tokens and records of retries that its cluster's disks lack. It deletes its part of the forest, which is copied or rebuilt. Take the setting out once the cluster answers");
      // A controller that went back gives the names of these files to others, of other links.
      var folders = new ForestFolders(config.data());
      List.of(folders.forest(), folders.stages(), folders.build())
          .forEach(DurableFiles::deleteTree);
    } else if (config.trustDisk()) {
      if (RaftLogVerifier.isOverwritten(config.data().resolve("control").resolve("log"))) {
        throw new StartupException(
            "An older copy was written over the folder %s, so it is not the disk with which this node stopped. Take trust-disk out, or set it to despite-loss to give up all that was confirmed since that copy."
                .formatted(config.data()));
      }
      LOG.warn(
          "trust-disk is set, so this node votes before it has caught up. If its disk is an older one and no running node can tell, the cluster loses the links, holds, jobs and tokens that were confirmed since. Take the setting out once the cluster answers");
    }
  }
}
