package io.ringstream.controller.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.ringstream.controller.protocol.AlertBlockMessages.AlertBlocks;
import io.ringstream.controller.protocol.AlertBlockMessages.PullAlertBlocks;
import io.ringstream.controller.protocol.AlertBlockMessages.ReadAlertBlock;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.os.PageCache;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.AlertLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copies of the blocks of alerts for which the controller's memory has no room. Each is
 * a file that is named after its hash. It pulls them from the controller, and from another member
 * those that the controller has forgotten. It runs on the maintenance loop.
 */
public final class AlertBlockFiles {
  public static final String FOLDER = "history/alerts";

  static final int MAGIC = 0x5253414c; // RSAL

  private static final Logger LOG = LoggerFactory.getLogger(AlertBlockFiles.class);
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long IDLE_MILLIS = 1_000;

  /** Most clusters never have such a block. */
  private static final long UNUSED_MILLIS = 5_000;

  private static final long SCRUB_ONE_EVERY_MILLIS = 20_000;

  /** A node whose reads fail more often than this withdraws. */
  private static final long READ_AGAIN_MILLIS = 10_000;

  private final LoopRpc maintenance;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final Path folder;
  private final DiskLedger ledger;
  private final NavigableSet<Long> saved = new TreeSet<>();

  /** Blocks whose files failed a read, which may pass. The next to be tried again comes first. */
  private final SequencedSet<Long> unreadable = new LinkedHashSet<>();

  private long scrubbed;
  private int turn;

  @StoredFormat
  record Contents(AlertLog.Block block) {}

  public AlertBlockFiles(
      LoopRpc maintenance,
      MetadataCache metadataCache,
      ControllerClient controller,
      Path data,
      DiskLedger ledger) {
    this.ledger = ledger;
    this.maintenance = maintenance;
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.folder = data.resolve(FOLDER);
    if (Files.isDirectory(folder)) {
      noteSaved();
    }
    maintenance.answer(ReadAlertBlock.class, this::serve);
    maintenance.loop().execute(this::pull);
    maintenance.loop().after(SCRUB_ONE_EVERY_MILLIS, this::scrub);
    maintenance.loop().after(READ_AGAIN_MILLIS, this::readAgain);
  }

  /** Reads a block at this node, or else at any member that has it. */
  public static AlertLog.Files reader(LoopRpc endpoint, MetadataCache metadataCache) {
    return hash ->
        endpoint.callAny(
            metadataCache.metadata().membership().memberIds().stream()
                .sorted(
                    Comparator.comparing((Integer node) -> node != endpoint.self())
                        .thenComparing(node -> !metadataCache.ready().contains(node)))
                .toList(),
            new ReadAlertBlock(endpoint.self(), hash),
            TIMEOUT_MILLIS);
  }

  public static AlertLog.Block read(Path file) throws CorruptFileException {
    return CborCodec.decodeStored(ChecksummedFile.read(file, MAGIC), Contents.class).block();
  }

  private void noteSaved() {
    try (Stream<Path> files = Files.list(folder)) {
      files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\p{XDigit}{16}"))
          .forEach(name -> saved.add(HexFormat.fromHexDigitsToLong(name)));
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot list " + folder, failure);
    }
  }

  private void pull() {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata == null || metadata.featureLevel() < FeatureLevels.THIRD) {
      rest();
      return;
    }
    var pull = new PullAlertBlocks(maintenance.self(), Longs.toArray(saved));
    maintenance
        .loop()
        .when(
            controller.call(pull, TIMEOUT_MILLIS),
            reply -> maintenance.loop().when(orFromAPeer(reply), this::save, _ -> rest()),
            _ -> rest());
  }

  private CompletableFuture<List<AlertLog.Block>> orFromAPeer(AlertBlocks reply) {
    Set<Long> wanted = Set.copyOf(Longs.asList(reply.wanted()));
    Stream.concat(saved.stream(), unreadable.stream())
        .filter(hash -> !wanted.contains(hash))
        .toList()
        .forEach(this::delete);
    long[] lacking = Arrays.stream(reply.wanted()).filter(hash -> !saved.contains(hash)).toArray();
    // A block that no member has at the moment must not hold up the others.
    return lacking.length == 0 || !reply.blocks().isEmpty()
        ? completedFuture(reply.blocks())
        : reader(maintenance, metadataCache)
            .read(lacking[Math.floorMod(turn++, lacking.length)])
            .thenApply(List::of);
  }

  private void save(List<AlertLog.Block> blocks) {
    for (AlertLog.Block block : blocks) {
      if (!write(block)) {
        rest();
        return;
      }
      saved.add(block.hash());
      unreadable.remove(block.hash());
    }
    if (blocks.isEmpty()) {
      rest();
    } else {
      pull();
    }
  }

  /**
   * Returns false if the disk has no room. The controller keeps the block until most members do.
   */
  private boolean write(AlertLog.Block block) {
    byte[] bytes = CborCodec.encode(new Contents(block));
    try (var room = ledger.tryReserve(DiskLedger.Priority.BACKGROUND, bytes.length).orElse(null)) {
      if (room != null) {
        DurableFiles.createDirectories(folder);
        ChecksummedFile.write(file(block.hash()), MAGIC, bytes);
      }
      return room != null;
    }
  }

  private void rest() {
    maintenance.loop().after(saved.isEmpty() ? UNUSED_MILLIS : IDLE_MILLIS, this::pull);
  }

  private AlertLog.Block serve(ReadAlertBlock request) {
    if (metadataCache.metadata().membership().member(request.node()).isEmpty()) {
      throw RpcException.declined("only members get alerts");
    }
    return readSaved(request.hash());
  }

  private AlertLog.Block readSaved(long hash) {
    try {
      if (saved.contains(hash)) {
        return readOwn(hash);
      }
    } catch (CorruptFileException | UncheckedIOException damage) {
      LOG.warn("{}; it will be copied from another node", damage.getMessage());
      saved.remove(hash);
      unreadable.add(hash);
    }
    throw RpcException.declined("this node lacks that block of alerts");
  }

  private AlertLog.Block readOwn(long hash) throws CorruptFileException {
    AlertLog.Block block = read(file(hash));
    if (block.hash() != hash) {
      throw new CorruptFileException(file(hash), "it has another block's alerts");
    }
    return block;
  }

  private void readAgain() {
    long restMillis = READ_AGAIN_MILLIS;
    if (!unreadable.isEmpty()) {
      long hash = unreadable.removeFirst();
      try {
        readOwn(hash);
        saved.add(hash);
        restMillis = 0;
      } catch (CorruptFileException | UncheckedIOException _) {
        unreadable.addLast(hash);
      }
    }
    maintenance.loop().after(restMillis, this::readAgain);
  }

  private void scrub() {
    maintenance.loop().after(SCRUB_ONE_EVERY_MILLIS, this::scrub);
    if (!saved.isEmpty()) {
      scrubbed = Objects.requireNonNullElse(saved.higher(scrubbed), saved.first());
      try {
        PageCache.evict(file(scrubbed));
        readSaved(scrubbed);
      } catch (RpcException damaged) {
        // The read has logged it, and the next pull repairs it.
      }
    }
  }

  private void delete(long hash) {
    saved.remove(hash);
    unreadable.remove(hash);
    DurableFiles.deleteTree(file(hash));
  }

  private Path file(long hash) {
    return folder.resolve(HexFormat.of().toHexDigits(hash));
  }
}
