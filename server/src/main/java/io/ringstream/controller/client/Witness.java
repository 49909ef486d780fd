package io.ringstream.controller.client;

import io.ringstream.controller.protocol.HistoryMark;
import io.ringstream.controller.protocol.WitnessMessages.AskWitness;
import io.ringstream.controller.protocol.WitnessMessages.Testimony;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.loop.LoopRpc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the newest round of the controller that this node has seen, so that the node can stop a
 * controller that lacks it. The file follows within about a second, and nothing waits for it: an
 * older mark only makes a weaker witness. Any thread may ask for the testimony.
 */
public final class Witness {
  public static final String FILE = "witness";

  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final int MAGIC = 0x52535754; // RSWT
  private static final long SAVE_EVERY_MILLIS = 1_000;

  private final Path file;
  private final boolean yields;
  private final MetadataCache metadataCache;
  private volatile HistoryMark mark = HistoryMark.NONE;
  private volatile boolean isFromThisRun;
  private HistoryMark saved;

  public Witness(NodeConfig config, MetadataCache metadataCache) {
    this.file = config.data().resolve(FILE);
    this.yields = config.acceptsLoss();
    this.metadataCache = metadataCache;
    try {
      if (Files.exists(file)) {
        mark = read(file);
      }
    } catch (CorruptFileException damage) {
      LOG.warn("{}; it is written again", damage.getMessage());
    }
    this.saved = mark;
  }

  public static HistoryMark read(Path file) throws CorruptFileException {
    return CborCodec.decodeStored(ChecksummedFile.readIntact(file, MAGIC), HistoryMark.class);
  }

  /** Begins to answer other nodes, and to keep the file current on that loop. */
  public void start(LoopRpc maintenance, long scrubEveryMillis) {
    maintenance
        .peers()
        .serve(AskWitness.class, _ -> CompletableFuture.completedFuture(testimony()));
    maintenance.loop().every(SAVE_EVERY_MILLIS, this::save);
    // Writing so small a file again is the simplest scrub.
    maintenance.loop().afterEvery(scrubEveryMillis, () -> saved = HistoryMark.NONE);
  }

  public Testimony testimony() {
    ClusterMetadata metadata = metadataCache.latest();
    // The flag is read before the mark, because it is written after it.
    boolean isCurrent = isFromThisRun;
    return new Testimony(mark, metadata == null ? 0 : metadata.version(), isCurrent, yields);
  }

  /** Takes the mark of a controller that has accepted this node's testimony. */
  public void saw(HistoryMark newest) {
    mark = newest;
    isFromThisRun = true;
  }

  private void save() {
    HistoryMark newest = mark;
    if (!newest.equals(saved)) {
      ChecksummedFile.write(file, MAGIC, CborCodec.encode(newest));
      saved = newest;
    }
  }
}
