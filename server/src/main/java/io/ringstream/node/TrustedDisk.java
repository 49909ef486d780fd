package io.ringstream.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.ringstream.directory.ForestFolders;
import io.ringstream.platform.config.DiskTrust;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.raft.RaftLogVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node with the setting {@code trust-disk} does before it opens anything in its folder.
 *
 * <p>The setting speaks of one start, but stays in its file. So it counts only with a code that the
 * node makes up when it refuses to start, keeps in its data folder, and deletes as it uses it.
 */
final class TrustedDisk {
  static final String CODE_FILE = "trust-code";

  /** A copy of the folder that was taken before the code was used has the code too. */
  static final Duration CODE_LASTS = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(TrustedDisk.class);

  private TrustedDisk() {}

  /** Returns the settings for this start, in which a used or expired code vouches for nothing. */
  static NodeConfig prepare(NodeConfig config, Instant now) throws IOException {
    Path file = config.data().resolve(CODE_FILE);
    Optional<String> issued = unexpiredCode(file, now);
    String given = config.diskTrust().code();
    if (!config.trustDisk() || (issued.isEmpty() && !given.isEmpty())) {
      if (config.trustDisk()) {
        LOG.warn(
            "The code in trust-disk has been used or has expired, so this node starts without the setting. Take it out. To vouch for this disk again, take out only the code");
      }
      DurableFiles.deleteTree(file);
      return config.with(DiskTrust.Stated.NOTHING);
    }
    if (!config.acceptsLoss()) {
      requireNoCopy(config.data());
    }
    String code = forMode(issued.orElseGet(() -> issueCode(file, now)), config);
    if (issued.isEmpty() || !code.equals(given)) {
      throw askForCode(config, code);
    }
    DurableFiles.deleteTree(file);
    DurableFiles.syncDirectory(config.data());
    vouch(config);
    return config;
  }

  /** A code that was given for {@code true} accepts no loss. */
  private static String forMode(String issued, NodeConfig config) {
    return config.acceptsLoss()
        ? Hashing.crc32c().hashString(issued, ISO_8859_1).toString()
        : issued;
  }

  private static void vouch(NodeConfig config) {
    if (config.acceptsLoss()) {
      LOG.warn(
          "trust-disk is despite-loss, so at this start the node gives up the confirmed links, holds, jobs, tokens and records of retries that its cluster's disks lack. It deletes its part of the forest, which is copied or rebuilt");
      // A controller that went back gives the names of these files to others, of other links.
      var folders = new ForestFolders(config.data());
      List.of(folders.forest(), folders.stages(), folders.build())
          .forEach(DurableFiles::deleteTree);
    } else {
      LOG.warn(
          "trust-disk is set, so at this start the node votes before it has caught up. If its disk is an older one and no running node can tell, the cluster loses the links, holds, jobs and tokens that were confirmed since");
    }
  }

  private static void requireNoCopy(Path data) throws IOException {
    Path log = data.resolve("control").resolve("log");
    if (RaftLogVerifier.isOverwritten(log)) {
      throw new StartupException(
          "An older copy was written over the folder %s, so it is not the disk with which this node stopped. Take trust-disk out, or set it to despite-loss to give up all that was confirmed since that copy."
              .formatted(data));
    }
    if (RaftLogVerifier.isCopy(log)) {
      throw new StartupException(
          "The folder %s is a copy, and may be an older one. Take trust-disk out, or set it to despite-loss to give up whatever was confirmed after that copy was made."
              .formatted(data));
    }
  }

  private static StartupException askForCode(NodeConfig config, String code) {
    return new StartupException(
        "trust-disk counts for one start, and needs a code. If you mean to vouch for the folder %s as it is now, write \"trust-disk = %s\" in %s, and start the node within an hour. Otherwise take the setting out."
            .formatted(
                config.data(),
                new DiskTrust.Stated(config.diskTrust().trust(), code).text(),
                config.file()));
  }

  private static String issueCode(Path file, Instant now) {
    String code = HexFormat.of().toHexDigits(new SecureRandom().nextInt());
    DurableFiles.write(file, (code + " " + now.getEpochSecond()).getBytes(ISO_8859_1));
    return code;
  }

  private static Optional<String> unexpiredCode(Path file, Instant now) throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    String[] words = Files.readString(file, ISO_8859_1).split(" ", 2);
    return Optional.ofNullable(Longs.tryParse(words[words.length - 1]))
        .filter(issued -> Math.abs(now.getEpochSecond() - issued) <= CODE_LASTS.toSeconds())
        .map(_ -> words[0]);
  }
}
