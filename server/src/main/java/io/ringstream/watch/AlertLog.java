package io.ringstream.watch;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.codec.StoredFormat;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest alerts, in an immutable log. Each full thousand is compressed into a block. The blocks
 * live in memory and in the controller's snapshots, except that the oldest move to files on every
 * node when they take too much.
 *
 * @param firstInMemory the number of the first alert of {@code blocks}
 * @param tail the alerts after the last block
 * @param inFiles the blocks before those. While it is null, as until an upgrade from 0.3.1 is
 *     finalized, the log drops its oldest blocks by itself.
 */
public record AlertLog(
    @JsonProperty("oldest") long firstInMemory,
    List<Block> blocks,
    List<StoredAlert> tail,
    @Since(FeatureLevels.THIRD) @Nullable InFiles inFiles) {
  static final AlertLog EMPTY = new AlertLog(1, List.of(), List.of(), null);
  static final int KEPT_ALERTS = 1_000_000;

  /** So many are kept at most while a webhook is owed the oldest. */
  public static final int MAX_KEPT_ALERTS = 4_000_000;

  /** A million alerts exceed this only if their names hold over 30 bytes each that look random. */
  static final long MAX_BYTES = 32 << 20;

  static final int BLOCK_ALERTS = 1_000;
  private static final long NO_LINK = -1;

  /** {@link Columns}, compressed with zstd. */
  public record Block(int plainBytes, byte[] compressed) {
    /** It names the block's file, so it may not change. */
    public long hash() {
      return Hashing.farmHashFingerprint64().hashBytes(compressed).asLong();
    }
  }

  /** The hash of each block, oldest first. */
  public record InFiles(long[] hashes) {}

  /** Reads a block that is in a file. The future completes on the caller's loop. */
  public interface Files {
    CompletableFuture<Block> read(long hash);
  }

  /**
   * Like values side by side compress best. No name is empty, so "" stands for no {@code b}. Blocks
   * of versions before 0.3 have no {@code links}.
   */
  @StoredFormat
  private record Columns(
      String[] watch,
      String[] a,
      String[] b,
      long[] watermark,
      long[] millis,
      long @Nullable [] links,
      @Since(FeatureLevels.THIRD) Map<Integer, StoredAlert.GroupChange> groups) {}

  /** The number of the first alert that is kept. */
  public long oldest() {
    return firstInMemory - (long) hashesInFiles().length * BLOCK_ALERTS;
  }

  public long newest() {
    return firstInMemory - 1 + (long) blocks.size() * BLOCK_ALERTS + tail.size();
  }

  public long[] hashesInFiles() {
    return inFiles == null ? new long[0] : inFiles.hashes();
  }

  /** The first alerts with a number above {@code after}. Fewer than the limit means no more. */
  public CompletableFuture<List<StoredAlert>> read(long after, int limit, Files files) {
    long next = Math.max(after + 1, oldest());
    if (next >= firstInMemory || limit == 0) {
      return CompletableFuture.completedFuture(after(after, limit));
    }
    int from = (int) ((next - 1) % BLOCK_ALERTS);
    int to = Math.min(BLOCK_ALERTS, from + limit);
    return files
        .read(hashesInFiles()[(int) ((next - oldest()) / BLOCK_ALERTS)])
        .thenApply(block -> unpack(block, next - from).subList(from, to))
        .thenCompose(
            first ->
                read(first.getLast().number(), limit - first.size(), files)
                    .thenApply(rest -> Stream.concat(first.stream(), rest.stream()).toList()));
  }

  /** The same, of the alerts that are in memory. */
  public List<StoredAlert> after(long after, int limit) {
    var found = new ArrayList<StoredAlert>();
    long next = Math.max(after + 1, firstInMemory);
    while (next <= newest() && found.size() < limit) {
      int block = (int) ((next - firstInMemory) / BLOCK_ALERTS);
      int from = (int) ((next - firstInMemory) % BLOCK_ALERTS);
      List<StoredAlert> all = block < blocks.size() ? unpack(blocks.get(block), next - from) : tail;
      int to = Math.min(all.size(), from + limit - found.size());
      found.addAll(all.subList(from, to));
      next += to - from;
    }
    return found;
  }

  /** The oldest blocks in memory, which are to move to files so that half its room is free. */
  public List<Block> surplus() {
    int count = 0;
    for (long bytes = bytesOf(blocks); inFiles != null && bytes > MAX_BYTES / 2; count++) {
      bytes -= blocks.get(count).compressed().length;
    }
    return blocks.subList(0, count);
  }

  /** Whether further alerts must wait until some blocks have moved to files. */
  public boolean isFull() {
    return bytesOf(blocks) > MAX_BYTES;
  }

  /**
   * The free space that a member of the controller needs before more alerts are raised: for the
   * next snapshot beside the last, and for the entries that come until its disk is measured again.
   */
  public long diskBytesToGrow() {
    return 3 * bytesOf(blocks);
  }

  /** The number at which the log is to begin, if some webhook is owed alerts from that one on. */
  public long oldestToKeep(long firstUndelivered) {
    long end = newest() + 1 - tail.size();
    long first = Math.max(Math.min(firstUndelivered, end - KEPT_ALERTS), end - MAX_KEPT_ALERTS);
    return Math.max(oldest(), (first - 1) / BLOCK_ALERTS * BLOCK_ALERTS + 1);
  }

  /**
   * Moves that many blocks from memory to files, and drops all before the alert {@code keepFrom}.
   */
  AlertLog retained(long keepFrom, int moved) {
    int gone = (int) Math.max(moved, (keepFrom - firstInMemory) / BLOCK_ALERTS);
    long[] hashes =
        LongStream.concat(
                Arrays.stream(hashesInFiles()), blocks.stream().limit(gone).mapToLong(Block::hash))
            .skip((keepFrom - oldest()) / BLOCK_ALERTS)
            .toArray();
    return new AlertLog(
        firstInMemory + (long) gone * BLOCK_ALERTS,
        List.copyOf(blocks.subList(gone, blocks.size())),
        tail,
        new InFiles(hashes));
  }

  /** Whether some of the newest million were dropped before there were files. */
  public boolean isShortened() {
    return oldest() > 1 && newest() - oldest() + 1 < KEPT_ALERTS;
  }

  /** {@code more} must be numbered on from {@link #newest}. */
  AlertLog plus(List<StoredAlert> more) {
    var rest = new ArrayList<>(tail);
    rest.addAll(more);
    var packed = new ArrayList<>(blocks);
    int from = 0;
    for (; from + BLOCK_ALERTS <= rest.size(); from += BLOCK_ALERTS) {
      packed.add(pack(rest.subList(from, from + BLOCK_ALERTS)));
    }
    long bytes = bytesOf(packed);
    int dropped = 0;
    while (inFiles == null
        && (packed.size() - dropped > KEPT_ALERTS / BLOCK_ALERTS || bytes > MAX_BYTES)) {
      bytes -= packed.get(dropped++).compressed().length;
    }
    return new AlertLog(
        firstInMemory + (long) dropped * BLOCK_ALERTS,
        List.copyOf(packed.subList(dropped, packed.size())),
        List.copyOf(rest.subList(from, rest.size())),
        inFiles);
  }

  private static long bytesOf(List<Block> blocks) {
    return blocks.stream().mapToLong(block -> block.compressed().length).sum();
  }

  private static Block pack(List<StoredAlert> alerts) {
    var groups = new TreeMap<Integer, StoredAlert.GroupChange>();
    for (int i = 0; i < alerts.size(); i++) {
      groups.compute(i, (index, _) -> alerts.get(index).groups());
    }
    byte[] plain =
        CborCodec.encode(
            new Columns(
                alerts.stream().map(StoredAlert::watch).toArray(String[]::new),
                alerts.stream().map(StoredAlert::a).toArray(String[]::new),
                alerts.stream()
                    .map(alert -> alert.b() == null ? "" : alert.b())
                    .toArray(String[]::new),
                alerts.stream().mapToLong(StoredAlert::watermark).toArray(),
                alerts.stream().mapToLong(alert -> alert.at().toEpochMilli()).toArray(),
                alerts.stream()
                    .mapToLong(alert -> alert.link() == null ? NO_LINK : alert.link())
                    .toArray(),
                groups));
    return new Block(plain.length, Zstd.compress(plain));
  }

  private static List<StoredAlert> unpack(Block block, long first) {
    Columns all =
        CborCodec.decodeStored(
            Zstd.decompress(block.compressed(), block.plainBytes()), Columns.class);
    long[] links = all.links();

    return IntStream.range(0, BLOCK_ALERTS)
        .mapToObj(
            i ->
                new StoredAlert(
                    first + i,
                    all.watch()[i],
                    all.a()[i],
                    all.b()[i].isEmpty() ? null : all.b()[i],
                    all.watermark()[i],
                    Instant.ofEpochMilli(all.millis()[i]),
                    links == null || links[i] == NO_LINK ? null : links[i],
                    all.groups().get(i)))
        .toList();
  }
}
