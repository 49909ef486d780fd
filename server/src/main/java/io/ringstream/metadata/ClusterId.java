package io.ringstream.metadata;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.rpc.Rpc;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Binds a data folder to the first cluster whose metadata it is given. Two clusters may have the
 * same name and settings, as one has after a restore, but each founding makes a new secret key. The
 * id is a hash of that key, so clusters of earlier releases have one too. It has a file of its own,
 * so that damage to the metadata does not free the folder's logs for another cluster.
 */
public final class ClusterId {
  public static final String FILE = "cluster-id";

  private static final Logger LOG = LoggerFactory.getLogger(ClusterId.class);
  private static final int MAGIC = 0x52534349; // RSCI

  private final Path file;
  private volatile long id = Rpc.NO_CLUSTER;

  ClusterId(Path file) {
    this.file = file;
    try {
      if (!Files.notExists(file)) {
        id = read(file);
      }
    } catch (CorruptFileException damage) {
      LOG.warn("{}; it is written again", damage.getMessage());
    }
  }

  public static long read(Path file) throws CorruptFileException {
    return Longs.fromByteArray(ChecksummedFile.readIntact(file, MAGIC));
  }

  /** {@link Rpc#NO_CLUSTER} until the folder is bound. Any thread may call. */
  long get() {
    return id;
  }

  /** Whether that is the metadata of this folder's cluster, which it becomes if there is none. */
  boolean bindTo(ClusterMetadata metadata) {
    long its =
        Hashing.sha256()
                .newHasher()
                .putLong(metadata.key().high())
                .putLong(metadata.key().low())
                .hash()
                .asLong()
            | 1;
    if (id == Rpc.NO_CLUSTER) {
      ChecksummedFile.write(file, MAGIC, Longs.toByteArray(its));
      id = its;
    }
    return id == its;
  }
}
