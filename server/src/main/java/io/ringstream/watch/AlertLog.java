package io.ringstream.watch;

import com.github.luben.zstd.Zstd;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The newest alerts, in an immutable log. They live in memory and in the controller's snapshots, so
 * each full thousand is compressed into a block, and the oldest blocks are dropped.
 *
 * @param oldest the number of the first alert that is kept
 * @param tail the alerts after the last block
 */
public record AlertLog(long oldest, List<Block> blocks, List<StoredAlert> tail) {
  static final AlertLog EMPTY = new AlertLog(1, List.of(), List.of());
  static final int KEPT_ALERTS = 1_000_000;

  /** A million alerts exceed this only if their names hold over 30 bytes each that look random. */
  static final long MAX_BYTES = 32 << 20;

  static final int BLOCK_ALERTS = 1_000;
  private static final long NO_LINK = -1;

  /** {@link Columns}, compressed with zstd. */
  public record Block(int plainBytes, byte[] compressed) {}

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
      long @Nullable [] links) {}

  public long newest() {
    return oldest - 1 + (long) blocks.size() * BLOCK_ALERTS + tail.size();
  }

  /** The first alerts with a number above {@code after}. Fewer than the limit means no more. */
  public List<StoredAlert> after(long after, int limit) {
    var found = new ArrayList<StoredAlert>();
    long next = Math.max(after + 1, oldest);
    while (next <= newest() && found.size() < limit) {
      int block = (int) ((next - oldest) / BLOCK_ALERTS);
      List<StoredAlert> all = block < blocks.size() ? unpack(block) : tail;
      int from = (int) ((next - oldest) % BLOCK_ALERTS);
      int to = Math.min(all.size(), from + limit - found.size());
      found.addAll(all.subList(from, to));
      next += to - from;
    }
    return found;
  }

  /** Whether the limit on bytes has dropped some of the newest million. */
  public boolean isShortened() {
    return oldest > 1 && newest() - oldest + 1 < KEPT_ALERTS;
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
    long bytes = packed.stream().mapToLong(block -> block.compressed().length).sum();
    int dropped = 0;
    while (packed.size() - dropped > KEPT_ALERTS / BLOCK_ALERTS || bytes > MAX_BYTES) {
      bytes -= packed.get(dropped++).compressed().length;
    }
    return new AlertLog(
        oldest + (long) dropped * BLOCK_ALERTS,
        List.copyOf(packed.subList(dropped, packed.size())),
        List.copyOf(rest.subList(from, rest.size())));
  }

  private static Block pack(List<StoredAlert> alerts) {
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
                    .toArray()));
    return new Block(plain.length, Zstd.compress(plain));
  }

  private List<StoredAlert> unpack(int index) {
    Block block = blocks.get(index);
    Columns all =
        CborCodec.decodeStored(
            Zstd.decompress(block.compressed(), block.plainBytes()), Columns.class);
    long[] links = all.links();
    long first = oldest + (long) index * BLOCK_ALERTS;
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
                    links == null || links[i] == NO_LINK ? null : links[i]))
        .toList();
  }
}
